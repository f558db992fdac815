package backend

import (
	"fmt"
	"maps"
	"strings"
	"testing"
)

func TestSettingsAreValues(t *testing.T) {
	var none Settings
	a := none.With("TimeZone", "UTC").With("app.x", "").With("work_mem", "1MB")
	b := none.With("work_mem", "2MB").With("timezone", "UTC").With("WORK_MEM", "1MB").With("app.x", "")
	if a != b || a.Without("absent") != a || a.Without("APP.X").Without("timezone").Without("work_mem") != none {
		t.Errorf("%q and %q do not compare as sets", a.text(), b.text())
	}
	if c := none.With("work_mem", "2MB").WithAll(Param{"TimeZone", "x"}, Param{"work_mem", "1MB"}, Param{"app.x", ""}, Param{"timezone", "UTC"}); c != a {
		t.Errorf("WithAll gave %q, and With %q", c.text(), a.text())
	}
	for name, want := range map[string]string{"TIMEZONE": "UTC true", "app.x": " true", "app": " false", "zzz": " false"} {
		if value, ok := a.Get(name); fmt.Sprint(value, " ", ok) != want {
			t.Errorf("Get(%s) = %q, %v", name, value, ok)
		}
	}
}

func TestStartupSettings(t *testing.T) {
	got, err := StartupSettings(map[string]string{"options": ` -c a=1  -cb=x\ y\\ --c-d=e=f -c DateStyle=SQL`, "datestyle": "ISO"})
	want := map[string]string{"a": "1", "b": `x y\`, "c_d": "e=f", "datestyle": "ISO"}
	if err != nil || !maps.Equal(maps.Collect(got.All()), want) {
		t.Errorf("got %q, %v", got.text(), err)
	}
	for _, options := range []string{"-c", "-c a", "--a", "-d 5", "a=b"} {
		if _, err := StartupSettings(map[string]string{"options": options}); err == nil {
			t.Errorf("%q was accepted", options)
		}
	}
}

func TestBadURLIsNotRepeated(t *testing.T) {
	for _, url := range []string{
		"postgresql+psycopg://u:hunter2@h/db?sslmode=disable", `"postgres://u:hunter2@h/db?sslmode=disable"`, "postgres://u:x@hunter2@h/db", "postgres://u:1/hunter2@h/db",
		"postgres://u:hunter2/x@h:p/db", "postgres://u:hunter2%zz@h/db", "password='hunter2 host=h", "postgres://u:hunter2@h/db?sslmode=no",
	} {
		if _, err := DefaultConfig(url).resolve(); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gave %v", url, err)
		}
	}
}
