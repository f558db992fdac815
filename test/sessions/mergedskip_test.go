package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Neither flush logs anything, so only a barrier makes the row durable that its function has met.
func TestMergedFunctionsSkipWaitsForTheStandby(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, skippingTriggers, "CREATE FUNCTION once() RETURNS void LANGUAGE sql AS 'INSERT INTO public.again VALUES (1) ON CONFLICT DO NOTHING'")
		for _, sql := range []string{"INSERT INTO routed VALUES (1)", "SELECT once()"} {
			harness.Eventually(t, "a flush to take "+sql, func() bool {
				before := s.proxy.Metrics(t)
				expectWait(t, s, s.proxied.Dial(t), harness.Query(sql), sql)
				return s.proxy.Metrics(t).Since(before).Flushes("uncertain") > 0
			})
		}
	})
}

// A commit that waits for the standby holds the lock for which all notifying commits queue.
func TestNotifyingFlushOutwaitsAnotherNotifyingCommit(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, `CREATE TABLE announced (k int PRIMARY KEY);
			CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('c', NEW.k::text); RETURN NULL; END$$;
			CREATE TRIGGER announce AFTER INSERT ON announced FOR EACH ROW EXECUTE FUNCTION announce()`)
		await := func(what, where string) {
			harness.Eventually(t, what, func() bool {
				return len(s.watcher.MustQuery(t, "SELECT pid FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE "+where)) > 0
			})
		}
		harness.Must(t, s.behind.Dial(t).Send(harness.Query("SET synchronous_commit = on; INSERT INTO announced VALUES (1)")))
		await("the first commit to wait", "wait_event = 'SyncRep'")
		harness.Must(t, s.proxied.Dial(t).Send(harness.Query("INSERT INTO announced VALUES (2)")))
		await("a flush to wait longer than for any other lock", "application_name = 'pgcarpool flush' AND locktype = 'object' AND waitstart < now() - interval '0.5 s'")
	})
}
