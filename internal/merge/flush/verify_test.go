package flush

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestTablesThatAreCheckedTogether(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "CREATE TABLE t (); CREATE TABLE altered (); CREATE TABLE dropped ()")
		b, _ := newRow(t, db, "")
		var tables []*Table
		for _, name := range []sqltext.Name{{Name: "t"}, {Name: "altered"}, {Name: "dropped"}} {
			facts, err := catalog.ReadTable(b.Query, name)
			harness.Must(t, err)
			facts.Recoveries = b.Recoveries()
			tables = append(tables, NewTable(Identity{Name: name}, facts, 0))
		}
		now := time.Duration(0)
		expectDoubted := func(want ...*Table) { // other tests' DDL on this server can add more
			t.Helper()
			now++
			doubted, err := b.Doubted(tables, now)
			harness.Must(t, err)
			for _, table := range tables {
				if is := slices.Contains(doubted, table); is == (table.Verified() == now) || !is && slices.Contains(want, table) {
					t.Errorf("at %d, %s is doubted: %t, and was verified at %d", now, table.facts.Name, is, table.Verified())
				}
			}
		}
		expectDoubted(tables...)
		for _, table := range tables {
			harness.Must(t, b.Verify(table, now))
		}
		db.Exec(t, "ALTER TABLE altered ADD a int")
		expectDoubted(tables[1])
		db.Exec(t, "DROP TABLE dropped")
		expectDoubted(tables[1:]...)
		for i, want := range []error{nil, ErrStale, ErrStale} {
			if err := b.Verify(tables[i], now); !errors.Is(err, want) {
				t.Errorf("%s: %v", tables[i].facts.Name, err)
			}
		}
	})
}
