//go:build drivers

package drivers

import (
	"regexp"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

var takesStatement = regexp.MustCompile(`^(pgx|libpq|psycopg|asyncpg|pgjdbc|node-postgres)|-messages$`)

const (
	update = "UPDATE history SET workflow_id = $1, seq = $2, kind = $3, payload = $4::jsonb, blob = $5, tags = $6 WHERE id = 7 RETURNING id"
	remove = "DELETE FROM history WHERE workflow_id = $1 AND seq = $2 AND kind = $3 AND payload = $4::jsonb AND blob = $5 AND tags = $6::text[] AND id = 7 RETURNING id"
)

// TestUpdatesAndDeletes has each set-up overwrite a row, and then delete it if it has all of those values.
func TestUpdatesAndDeletes(t *testing.T) {
	chosen := slices.DeleteFunc(slices.Clone(setups), func(s setup) bool { return !takesStatement.MatchString(s.name) })
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := startServer(t, install)
		eachSetup(t, chosen, func(t *testing.T, s setup, sslmode string) {
			site := startSiteWith(t, pg, sslmode, nil, "GRANT UPDATE, DELETE ON history TO app")
			clients := []*client{startClient(t, s, site.proxied, "STATEMENT="+update), startClient(t, s, site.proxied, "STATEMENT="+remove)}
			rounds := 0
			harness.Eventually(t, "both to merge, once the driver is steady", func() bool {
				query(t, site.history, pgx.RowTo[int], "INSERT INTO history VALUES (7, gen_random_uuid(), 0, '', '0') RETURNING id")
				r, before := site.newRow(), site.proxy.Metrics(t).Inserts("merged")
				for _, c := range clients {
					if got := c.insert(t, r); got.id != 7 {
						t.Fatalf("got %+v, want row 7", got)
					}
				}
				rounds++
				return rounds > steadyAfter && site.proxy.Metrics(t).Inserts("merged") == before+len(clients)
			})
		})
	})
}
