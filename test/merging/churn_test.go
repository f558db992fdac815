package merging

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// churn has ddl commit before every exchange of a flush backend, so that no two see the same catalog.
func churn(t *testing.T, link *faultlink.Relay, db harness.Target, ddl string) {
	var mu sync.Mutex
	admin := db.Pgx(t)
	t.Cleanup(link.Close) // before admin closes
	link.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Dir == faultlink.ToServer && m.Index == 0 && m.Link.IsFlush() {
			mu.Lock()
			defer mu.Unlock()
			if _, err := admin.Exec(context.Background(), ddl); err != nil {
				t.Error(err)
			}
		}
		return faultlink.Action{}
	})
}

// None of this DDL would fail a direct insert, or hold it up for long.
var frequentDDL = map[string]string{
	"other schemas": "CREATE SCHEMA s; DROP SCHEMA s",
	"an option":     "ALTER TABLE t ALTER k SET STATISTICS 50",
	"partitions":    "DROP TABLE spare; CREATE TABLE spare PARTITION OF t FOR VALUES IN (0)",
	"a column and its type": "DROP TYPE mood CASCADE; CREATE TYPE mood AS ENUM ('calm'); " +
		"ALTER TABLE t ADD unused mood",
}

func TestRowsGetPastDDLThatNeverPauses(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (k int, unused mood) PARTITION BY LIST (k);
		CREATE TABLE rest PARTITION OF t DEFAULT; CREATE TABLE spare PARTITION OF t FOR VALUES IN (0)`
	for name, ddl := range frequentDDL {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				db := pg.NewDatabase(t, schema)
				link, err := faultlink.Start(pg.Addr)
				harness.Must(t, err)
				t.Cleanup(link.Close)
				proxy := harness.StartProxy(t, db.Via(link.Addr()).URL(), "--park-timeout", "1h")
				client := db.Via(proxy.Addr).Dial(t)
				got := client.MustQuery(t, "INSERT INTO t (k) VALUES (1) RETURNING k")
				churn(t, link, db, ddl)
				got = append(got, client.MustQuery(t, "INSERT INTO t (k) VALUES (2) RETURNING k")...)
				if stored := db.Rows(t, "SELECT k FROM t ORDER BY k"); strings.Join(got, " ") != "1 2" || !slices.Equal(stored, got) {
					t.Errorf("rows %q were returned and %q stored, want 1 and 2", got, stored)
				}
			})
		})
	}
}
