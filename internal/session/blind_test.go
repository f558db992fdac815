package session

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/session/options"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// nothingLeft fails if the session has any state that a new one would not.
const nothingLeft = `DO $$BEGIN
ASSERT current_user = session_user AND session_user = 'postgres', 'role';
ASSERT coalesce(current_setting('app.tenant', true), '') = '', 'custom setting';
ASSERT NOT EXISTS (SELECT FROM pg_settings WHERE source = 'session' AND name NOT LIKE 'transaction%'), 'setting';
ASSERT current_setting('role') = 'none' AND current_setting('application_name') = '', 'hidden setting';
ASSERT NOT EXISTS (SELECT FROM pg_prepared_statements), 'statement';
ASSERT to_regtype('scratch') IS NULL, 'temporary type';
ASSERT NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()), 'lock';
ASSERT to_regclass('scratch') IS NULL AND to_regproc('pg_temp.scratch') IS NULL, 'temporary object';
ASSERT NOT EXISTS (SELECT FROM pg_cursors WHERE is_holdable), 'cursor';
ASSERT NOT EXISTS (SELECT pg_listening_channels()), 'channel';
ASSERT random() NOT IN (SELECT r FROM seeded), 'seed';
BEGIN PERFORM lastval(); ASSERT false, 'lastval'; EXCEPTION WHEN object_not_in_prerequisite_state THEN END;
BEGIN PERFORM currval('turns'); ASSERT false, 'currval'; EXCEPTION WHEN object_not_in_prerequisite_state THEN END;
END$$`

// eachBlindRig runs a test with a proof that sees nothing, not even in a statement's own text, under each value of unproved-code.
func eachBlindRig(t *testing.T, setup string, test func(t *testing.T, r *rig, pins bool)) {
	for _, mode := range []string{"pin", "share"} {
		t.Run(mode, func(t *testing.T) {
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				r := newRigOn(t, pg, setup)
				r.catalogs.Join(r.login.Database).Blind = true
				r.Reload(options.Config{UnprovedCode: mode})
				test(t, r, mode == "pin")
			})
		})
	}
}

// A lock stays with its client without the proof's help.
func TestLockOutlastsABlindProof(t *testing.T) {
	eachBlindRig(t, ";", func(_ *testing.T, r *rig, _ bool) {
		owner, rival := r.connect(), r.connect()
		const lock = "SELECT pg_advisory_lock(7)"
		for _, requests := range [][][]byte{
			{query(lock)}, {prepare("", lock), execute("")},
			{query("BEGIN"), query(lock), query("COMMIT")}, {query("BEGIN"), query(lock), query("ROLLBACK")},
		} {
			owner.do(append(requests, query(";"))...)
			rival.do(query("DO $$BEGIN ASSERT NOT pg_try_advisory_xact_lock(7); END$$"))
			owner.do(query("DO $$BEGIN ASSERT pg_advisory_unlock(7); END$$"))
		}
	})
}

// Whatever a client leaves, and however its transaction ends, the next finds none of it. By default that is so because it owns its backend.
func TestNothingLeaksPastABlindProof(t *testing.T) {
	const setup = `CREATE SEQUENCE turns; CREATE TABLE seeded AS SELECT random() AS r FROM setseed(0.5);
CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE command; END$$`
	eachBlindRig(t, setup, func(t *testing.T, r *rig, pins bool) {
		next := r.connect()
		for _, route := range []string{
			"SET ROLE pg_monitor", "SET SESSION AUTHORIZATION pg_monitor", "SET app.tenant = 7", "SET work_mem = 7000",
			"SET search_path = nowhere", "SET TIME ZONE 7", "SET default_transaction_read_only = on", "SET statement_timeout = 70000",
			"SELECT pg_advisory_lock(7)", "SELECT pg_advisory_lock_shared(7, 7)", "CREATE TEMP TABLE scratch ()",
			"CREATE FUNCTION pg_temp.scratch() RETURNS int RETURN 7", "DECLARE held CURSOR WITH HOLD FOR SELECT 7", "LISTEN news",
			"SELECT setseed(0.5)", "SELECT nextval('turns')", "PREPARE stray AS SELECT 7", "DEALLOCATE ALL; SET work_mem = 7000",
			"SET ROLE postgres", "SET application_name = mine", "SET NAMES 'LATIN1'", "SET session_replication_role = replica",
			"SET dynamic_library_path = '/nowhere:$libdir'; SET ROLE pg_monitor", "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
			"SELECT setval('turns', 7)", "CREATE TYPE pg_temp.scratch AS ENUM ()", "UPDATE pg_settings SET setting = 7000 WHERE name = 'work_mem'",
		} {
			call := "SELECT run($q$" + route + "$q$)"
			for how, requests := range map[string][][]byte{
				"alone":                {query(call)},
				"prepared":             {prepare("", call), execute("")},
				"committed":            {query("BEGIN"), query(call), query("COMMIT")},
				"rolled back":          {query("BEGIN"), query(call), query("ROLLBACK")},
				"committed, and fails": {query(call + "; COMMIT; SELECT 1/0")},
				"left open":            {query("BEGIN"), query(call)},
			} {
				first := r.connect()
				for _, request := range requests {
					if e := first.try(request); e != nil && e.Code != "22012" {
						t.Fatalf("%s, %s: %v", route, how, e)
					}
				}
				for _, left := range []bool{how == "left open", true} {
					if left {
						first.conn.Close()
						harness.Eventually(t, "the session's end", func() bool { return len(r.Clients()) == 1 })
					} else {
						first.do(query(";")) // answered once the backend is back, where it is the next to be used
						if reason := r.Clients()[1].PinReason; pins != strings.Contains(reason, "the proof is blind") {
							t.Errorf("%s, %s: pinned for %q", route, how, reason)
						}
					}
					if e := next.try(query(nothingLeft)); e != nil {
						t.Errorf("%s, %s: the next client finds its %s", route, how, e.Message)
					}
					if e := next.try(query("EXECUTE stray")); e == nil || e.Code != "26000" {
						t.Errorf("%s, %s: the next client's EXECUTE gives %v", route, how, e)
					}
					next.do(query("DISCARD ALL")) // or it would keep its backend
				}
			}
		}
	})
}
