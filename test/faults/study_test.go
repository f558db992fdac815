package faults

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Whatever a node has concluded from a study that failed, the form's next row commits durably.
func TestRowAfterAFailedStudySurvivesCrash(t *testing.T) {
	t.Parallel()
	causes := map[string]func(*rig){
		"its table was not there yet": func(r *rig) {
			r.db.Exec(r, "ALTER TABLE plain RENAME TO away")
			r.expectCode(r.send(r.dial(), insertPlain), "42P01")
			r.db.Exec(r, "ALTER TABLE away RENAME TO plain")
		},
		"it was cancelled": func(r *rig) {
			r.db.Exec(r, "ALTER TABLE plain ALTER at SET DEFAULT now(); ALTER FUNCTION pg_get_expr(pg_node_tree, oid) RENAME TO original",
				"CREATE FUNCTION pg_catalog.pg_get_expr(pg_node_tree, oid) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RAISE query_canceled; END'")
			r.expect(r.send(r.dial(), insertPlain), acknowledged)
		},
		"the database was down": func(r *rig) {
			client := r.dial()
			harness.Must(r, r.pg.Shutdown())
			r.awaitUnready()
			r.expect(r.send(client, insertPlain), failed)
			time.Sleep(8 * time.Second) // the stimulus: the study outlasts its row, and is given up
			harness.Must(r, r.pg.Restart(r.Context()))
			r.proxy.AwaitReady(r)
		},
	}
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		eachOf(t, causes, func(t *testing.T, fail func(*rig)) {
			pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: lazyWAL("off")})
			// A crash that also keeps a direct asynchronous commit proves nothing.
			harness.Eventually(t, "a crash that loses an asynchronous commit", func() bool {
				r := newRig(t, pg, "--park-timeout", "5s", "--backend-wait", "5s")
				fail(r)
				r.db.Exec(t, "CHECKPOINT")
				return r.crashAfter(paths["merged"], false)
			})
		})
	})
}
