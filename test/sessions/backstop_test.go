package sessions

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// gap makes the proof wrong: it takes what is built in for granted, and this function now runs its second argument.
const gap = `CREATE OR REPLACE FUNCTION pg_catalog.shobj_description(oid, name) RETURNS text LANGUAGE plpgsql AS 'BEGIN EXECUTE $2; RETURN NULL; END'`

// untilChecked repeats some work until no sweep has followed it, as one does a backend's first reading of definitions.
func (s *stage) untilChecked(t *testing.T, work func()) {
	t.Helper()
	harness.Eventually(t, "work whose check passes", func() bool {
		before := s.probes(t, "tripped")
		work()
		return s.probes(t, "tripped") == before
	})
}

func TestGapInTheProofCostsNoRow(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.watcher.MustQuery(t, gap+"; CREATE DOMAIN noted AS int CHECK (store() > 0)")
		lazy := s.proxied.With("synchronous_commit", "off")
		store := s.watcher.MustQuery(t, "SELECT 'store'::regproc::oid")[0]
		for _, play := range []struct{ before, messages string }{
			{"", "Q SELECT shobj_description(0, 'INSERT INTO keyless SELECT 1')"},
			{"BEGIN; SELECT 2", "P - ROLLBACK | B | E | F " + store},
			{"", "P - SELECT '{1}'::noted[] | S"},
			{"", "P - SELECT $1::noted | B - 1 | S"},
			{"", "Q PREPARE p AS SELECT '{1}'::noted[]"},
		} {
			c := lazy.Dial(t)
			s.untilChecked(t, func() { c.MustQuery(t, "BEGIN; SELECT shobj_description(0, 'INSERT INTO keyless SELECT 1'); ROLLBACK") })
			c.MustQuery(t, play.before)
			if replies := s.cancelWaits(t, c, parseMessages(t, play.messages)); replies.Code() != "08007" {
				t.Errorf("%s did not wait for the standby:\n%v", play.messages, replies)
			}
			c.Close()
		}
	})
}

func TestGapInTheProofLeavesNoLevelAndNoDraw(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		s.behind.As("postgres", "").Exec(t, dropAmbient, gap)
		for range 5 {
			c, next := s.proxied.Dial(t), s.proxied.Dial(t)
			s.untilChecked(t, func() { c.MustQuery(t, "SELECT shobj_description(0, 'SELECT nextval(''spare'')')") })
			c.MustQuery(t, ";") // answered once the backend is free
			expectEnding(t, next.Query("SELECT lastval()"), "55000", "I")

			s.untilChecked(t, func() { c.MustQuery(t, "SELECT shobj_description(0, 'SET synchronous_commit = on')") })
			c.MustQuery(t, "SELECT shobj_description(0, 'SET synchronous_commit = off')")
			c.MustQuery(t, ";")
			expectValues(t, next, "SHOW synchronous_commit", "on")
			expectValues(t, c, "SHOW synchronous_commit", "off")
		}
	})
}

func TestCountOfNoneBehindALockWaitsForTheStandby(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, "CREATE TABLE grants (k int PRIMARY KEY, n int)")
		for _, sql := range []string{"DELETE FROM grants WHERE k = 1", "UPDATE grants SET n = 2 WHERE k = 1"} {
			c, rival := s.proxied.Dial(t), s.behind.Dial(t)
			rival.MustQuery(t, "INSERT INTO grants VALUES (1)")
			s.untilChecked(t, func() { c.MustQuery(t, "BEGIN; "+sql+"; ROLLBACK") })
			rival.MustQuery(t, "BEGIN; DELETE FROM grants")
			harness.Must(t, c.Send(harness.Query(sql)))
			harness.Eventually(t, "a wait on a backend of its own", func() bool {
				return s.watcher.MustQuery(t, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid' AND application_name <> 'pgcarpool flush'") != nil
			})
			rival.MustQuery(t, "COMMIT")
			expectWait(t, s, c, nil, sql)
		}
	})
}

// No check passes behind these reads, or their level is in doubt, and something commits during each.
func TestUncheckedReadDoesNotWaitForTheStandby(t *testing.T) {
	t.Parallel()
	const read = "SELECT pg_advisory_xact_lock(5) FROM keyless"
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		for _, play := range []struct{ level, messages string }{
			{"on", "Q " + read},
			{"on", "Q " + read + ", pg_sleep(1.1)"},
			{"on", "Q SET client_min_messages = warning; SET LOCAL synchronous_commit = on; " + read},
			{"off", "Q " + read + " | Q DISCARD ALL"},
			{"off", "P - " + read + " | B | E | S"},
			{"off", "Q BEGIN; " + read + " | Q COMMIT"},
			{"off", "Q BEGIN; " + read + "; COMMIT;"},
			{"local", "Q START TRANSACTION READ ONLY; " + read + "; SELECT 2; end"},
		} {
			c, other := s.proxied.With("synchronous_commit", play.level).Dial(t), s.behind.Dial(t)
			other.MustQuery(t, "SELECT pg_advisory_lock(5)")
			harness.Must(t, c.Send(parseMessages(t, play.messages)))
			awaitRunning(t, s.behind, "pg_advisory_xact_lock", 1)
			other.MustQuery(t, "NOTIFY news; COMMIT; SELECT pg_advisory_unlock(5)")
			if replies := c.Receive(); replies.Failed() {
				t.Fatalf("%s:\n%v", play, replies)
			}
		}
	})
}

// Each of these counts a row and logs nothing, so its commit does not wait for the row that it has skipped.
func TestSkipBesideAnUnloggedRowWaitsForTheStandby(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, `CREATE TABLE mixed (k int UNIQUE) PARTITION BY LIST (k); CREATE TABLE kept PARTITION OF mixed FOR VALUES IN (1);
			CREATE UNLOGGED TABLE passing PARTITION OF mixed DEFAULT; INSERT INTO mixed VALUES (1)`)
		for _, sql := range []string{
			"INSERT INTO mixed VALUES (1), (NULL) LIMIT ALL ON CONFLICT DO NOTHING",
			"MERGE INTO mixed USING (VALUES (1), (NULL)) new (k) ON mixed.k = new.k WHEN NOT MATCHED THEN INSERT VALUES (new.k)",
		} {
			c := s.proxied.Dial(t)
			s.untilChecked(t, func() { c.MustQuery(t, "BEGIN; "+sql+"; ROLLBACK") })
			expectWait(t, s, c, harness.Query(sql), sql)
		}
	})
}

func TestQueryWhoseCommitIsCutOffEndsAsDirectly(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, `CREATE TABLE once (k int UNIQUE); INSERT INTO once VALUES (1);
			CREATE FUNCTION unseen(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE reverse(reverse(sql)); END'`)
		for _, end := range []string{"COMMIT", "SELECT 1 / 0; COMMIT", "SELECT 1 +; COMMIT", "SET LOCAL work_mem = 5000; END;"} {
			c, direct := s.proxied.Dial(t), s.behind.Dial(t)
			for _, sql := range []string{"BEGIN; SELECT unseen('TABLE once'); " + end, "SHOW work_mem", "ROLLBACK"} {
				if got, want := fmt.Sprint(c.Query(sql)), fmt.Sprint(direct.Query(sql)); got != want {
					t.Fatalf("%s:\n%s\ndirectly:\n%s", sql, got, want)
				}
			}
		}
		const skips = "BEGIN; SELECT unseen('INSERT INTO once VALUES (1) ON CONFLICT DO NOTHING'); COMMIT"
		expectWait(t, s, s.proxied.Dial(t), harness.Query(skips), skips)
	})
}
