package backend

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// Later versions must go on reading these samples.
func TestStoredFilesAreRead(t *testing.T) {
	folder := t.TempDir()
	for name, text := range map[string]string{
		"primaries-77.json": `[{"Primary":"db1:5432","System":"77","Timeline":1,"Started":"10.5"},{"Primary":"db2:5432","System":"77","Timeline":2,"Started":"20.5"}]` + "\n",
		"backends-77-123":   `[{"PID":4711,"Secret":"AQIDBA=="}]"PID":9,"Secret":"AAAAAA=="}]`,
		"backends-78-123":   `[{"PID":1,"Secret":"AQIDBA=="}]`,
	} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	u := &Upstream{register: register(folder), lineage: lineage{system: "77"}}
	primaries := []entry{{Appointment: Appointment{Place{"db1:5432", "77", 1}, "10.5"}}, {Appointment: Appointment{Place{"db2:5432", "77", 2}, "20.5"}}}
	rosters := map[string][]Key{filepath.Join(folder, "backends-77-123"): {{4711, []byte{1, 2, 3, 4}}}}
	if diff := cmp.Diff(primaries, u.registered("77")) + cmp.Diff(rosters, u.DeadRosters()); diff != "" {
		t.Error(diff)
	}
}
