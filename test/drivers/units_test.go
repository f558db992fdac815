//go:build drivers

package drivers

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

var takesCopies = regexp.MustCompile(`^(pgx-[cde]|pgx-simple|psycopg3|asyncpg|pgjdbc|postgres.js|knex|sequelize|prisma)`)

var unitSetups = slices.DeleteFunc(slices.Clone(setups), func(s setup) bool { return !takesCopies.MatchString(s.name) })

const copies = 3

// TestUnits has each set-up send three rows at a time, as a batch or in one VALUES.
func TestUnits(t *testing.T) {
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := startServer(t, install)
		eachSetup(t, unitSetups, func(t *testing.T, s setup, sslmode string) {
			site := startSiteWith(t, pg, sslmode, append([]string{"--max-backends", "5"}, harness.OutwaitLocks...))
			site.network.SetDelay(time.Millisecond)
			start := func(target harness.Target) *client { return startClient(t, s, target, fmt.Sprint("COPIES=", copies)) }
			clients := []*client{start(site.proxied), start(site.proxied), start(site.proxied)}
			site.warmUp(t, clients...)

			bad := site.newRow()
			bad.Seq = -1
			if got, want := clients[0].insert(t, bad), start(site.direct).insert(t, bad); want.state != "23514" || withoutDefaults(got) != withoutDefaults(want) {
				t.Errorf("through the proxy:\n%+v\nwithout it:\n%+v", got, want)
			}
			site.requireSharedCommit(t, clients)

			for _, ids := range query(t, site.history, pgx.RowTo[[]int64], "SELECT array_agg(id ORDER BY id DESC) FROM history GROUP BY workflow_id, created_at") {
				if len(ids) != copies {
					t.Fatalf("only the rows %v have one time", ids)
				}
				for _, id := range ids {
					site.owned[id] = site.owned[ids[0]]
				}
			}
			site.audit(t)
		})
	})
}

// TestLostUnitIsNotResent cuts the backend's link after a unit has committed.
func TestLostUnitIsNotResent(t *testing.T) {
	pg := startServer(t, harness.Installs(t)[0])
	eachSetup(t, unitSetups, func(t *testing.T, s setup, sslmode string) {
		site := startSiteWith(t, pg, sslmode, harness.OutwaitLocks)
		c := startClient(t, s, site.proxied, fmt.Sprint("COPIES=", copies))
		site.warmUp(t, c)
		doubtful, link := site.commitUnanswered(t, c)
		link.Cut()
		// A unit passes through if its client is slow to send it, and may then end with a broken connection.
		if got := c.receive(t); !got.failed() || link.IsFlush() && got.state != "08007" {
			t.Errorf("the application got %+v, want SQLSTATE 08007", got)
		}
		if site.requireRecovery(t, c); len(site.copies(t, doubtful)) != copies {
			t.Error("the unit is stored as", site.copies(t, doubtful))
		}
	})
}

// TestCallsAndWith has each set-up insert through a function, and behind a WITH.
func TestCallsAndWith(t *testing.T) {
	const (
		head   = "INSERT INTO history (workflow_id, seq, kind, payload, blob, tags) "
		schema = `CREATE TABLE steps (k int PRIMARY KEY, n int); INSERT INTO steps VALUES (1, 0); GRANT SELECT ON steps TO app;
ALTER TABLE history ALTER created_at SET DEFAULT clock_timestamp();
CREATE FUNCTION append(uuid, int, text, jsonb, bytea, text[], OUT id bigint) LANGUAGE sql AS '` + head + `VALUES ($1, $2, $3, $4, $5, $6) RETURNING id'`
		with = "WITH step AS (SELECT n FROM steps WHERE k = 1) " + head + "SELECT $1, $2 + n, $3, $4::jsonb, $5, $6 FROM step RETURNING id"
		call = "SELECT * FROM append($1, $2, $3, $4::jsonb, $5, $6)"
	)
	chosen := slices.DeleteFunc(slices.Clone(setups), func(s setup) bool { return !takesStatement.MatchString(s.name) })
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := startServer(t, install)
		eachSetup(t, chosen, func(t *testing.T, s setup, sslmode string) {
			site, statements := startSiteWith(t, pg, sslmode, nil, schema), []string{with, call}
			if s.program == "java" { // its program asks for generated keys
				statements = statements[:1]
			}
			for _, sql := range statements {
				c := startClient(t, s, site.proxied, "STATEMENT="+sql)
				site.warmUp(t, c)
				before := site.proxy.Metrics(t).Inserts("merged")
				harness.Eventually(t, sql+" to merge", func() bool {
					site.insertTogether(t, c)
					return site.proxy.Metrics(t).Inserts("merged") > before
				})
			}
			site.audit(t)
		})
	})
}
