package prepared

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Whatever a migration does, no column is given another's old name, and new names at the end are always explained.
func TestOldNamesAfterRandomMigrations(t *testing.T) {
	type column struct {
		old, name        string
		dropped, changed bool
	}
	random, flag := rand.New(rand.NewPCG(1, 2)), map[bool]string{true: "t", false: "f"}
	for range 20_000 {
		columns, onlyAdds := []column{{old: "a", name: "a"}, {old: "b", name: "b"}, {old: "c", name: "c"}}, true
		for range 1 + random.IntN(4) {
			name, c := string(rune('a'+random.IntN(6))), &columns[random.IntN(len(columns))]
			switch step := random.IntN(3); {
			case c.dropped || slices.ContainsFunc(columns, func(c column) bool { return c.name == name }):
			case step == 0:
				columns = append(columns, column{name: name, changed: true})
			case step == 1:
				c.name, c.changed, onlyAdds = name, true, false
			default:
				c.name, c.changed, c.dropped, onlyAdds = "", true, true, false
			}
		}
		var now []wire.Field
		var rows [][]string
		var want []string
		for _, c := range columns {
			if rows = append(rows, []string{"1", hex.EncodeToString([]byte(c.name)), flag[c.dropped], flag[c.changed]}); !c.dropped {
				now, want = append(now, wire.Field{Name: c.name}), append(want, c.old)
			}
		}
		then := []wire.Field{{Name: "a"}, {Name: "b"}, {Name: "c"}}
		if got := OldNames(then, now, rows); !SameResult(then, now) && (got != nil || onlyAdds) && !slices.Equal(got, want) {
			t.Fatalf("%+v: got %q", columns, got)
		}
	}
}
