package flush

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Two backends look at random tables between random changes. So one often hears of a change in a look that lacks its table.
func TestNoLookPassesAChangedTable(t *testing.T) {
	const count, steps = 10, 300
	changes := []string{"ALTER TABLE %s ALTER k SET DEFAULT random()", "DROP TABLE %s; CREATE TABLE %[1]s (k float8)", "ALTER TABLE %s ADD UNIQUE (k)"}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "CREATE TABLE t ()")
		admin, random := db.Dial(t), rand.New(rand.NewPCG(1, 2))
		one, _ := newRow(t, db, "")
		other, _ := newRow(t, db, "")
		read := func(name sqltext.Name) *Table {
			facts, err := catalog.ReadTable(one.Query, name)
			harness.Must(t, err)
			facts.Recoveries = one.Recoveries()
			return NewTable(Identity{Name: name}, facts, 0)
		}
		var tables []*Table
		for i := range count {
			admin.MustQuery(t, fmt.Sprintf("CREATE TABLE t%d (k float8)", i))
			tables = append(tables, read(sqltext.Name{Name: fmt.Sprint("t", i)}))
		}
		changed, passed := map[*Table]bool{}, 0
		for step := range steps {
			random.Shuffle(count, func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
			switch random.IntN(12) {
			case 0:
				admin.MustQuery(t, fmt.Sprintf(changes[random.IntN(len(changes))], tables[count-1].facts.Name))
				changed[tables[count-1]] = true
			case 1:
				admin.MustQuery(t, "ANALYZE "+tables[0].facts.Name)
			}
			b, asked := []*Backend{one, other}[random.IntN(2)], tables[:minLookedTables]
			b.looks.pausedTill = 0
			doubted, err := b.Doubted(asked, 0)
			harness.Must(t, err)
			switch want := slices.ContainsFunc(asked, func(t *Table) bool { return changed[t] }); {
			case want != (len(doubted) > 0):
				t.Fatalf("step %d: a table has changed: %t, and %d are doubted", step, want, len(doubted))
			case !want:
				passed++
			}
			for i, table := range doubted {
				if table.ownChecksTill.Store(0); changed[table] {
					asked[i] = read(sqltext.Name{Name: table.facts.Name})
				}
			}
		}
		if len(changed) == 0 || passed < steps/2 {
			t.Errorf("%d looks passed, between %d changes", passed, len(changed))
		}
	})
}
