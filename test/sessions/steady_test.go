package sessions

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A namesake shows whose plan has run: like a direct session, a client that has called the function keeps the old table.
func TestSteadyCallsSharePlans(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		s.behind.As("postgres", "").Exec(t, "CREATE SCHEMA AUTHORIZATION app")
		s.behind.Exec(t, `CREATE TABLE public.hidden AS SELECT 'before' AS a;
CREATE FUNCTION public.f() RETURNS text LANGUAGE plpgsql AS 'DECLARE v text; BEGIN SELECT a INTO v FROM hidden; RETURN v; END'`)
		a, b := s.proxied.Dial(t), s.proxied.Dial(t)
		harness.Eventually(t, "a call on another client's plan", func() bool {
			s.behind.Exec(t, "DROP TABLE IF EXISTS app.hidden")
			for range 8 {
				b.MustQuery(t, "SELECT f()")
				a.MustQuery(t, "SELECT f()")
			}
			s.behind.Exec(t, "CREATE TABLE app.hidden AS SELECT 'after' AS a")
			return strings.Contains(fmt.Sprint(b.Do(harness.Query("SELECT f()"))), "before")
		})
	})
}

// A backend that hears of an ANALYZE at its mark reads the table anew in its next transaction. That is no reason for a sweep.
func TestAnalyzeCostsAnIdleBackendNoSweep(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		c := s.proxied.Dial(t)
		sweepsAfter := func(ddl string) int {
			s.behind.Exec(t, ddl)
			time.Sleep(500 * time.Millisecond) // a mark's life
			before := s.probes(t, "tripped")
			for _, sql := range []string{"BEGIN", "SELECT set_config('lock_timeout', '0', true) WHERE false", "INSERT INTO keyless VALUES ('a')", "COMMIT", ";"} {
				c.MustQuery(t, sql)
			}
			return s.probes(t, "tripped") - before
		}
		harness.Eventually(t, "a transaction with no sweep", func() bool { return sweepsAfter("ANALYZE keyless") == 0 })

		if sweepsAfter("ALTER TABLE keyless ADD CHECK (set_config('work_mem', '4321', false) IS NOT NULL)") == 0 {
			t.Error("a new constraint cost no sweep")
		}
		expectValues(t, c, "SHOW work_mem", "4321kB")
		expectValues(t, s.proxied.Dial(t), "SHOW work_mem", "4MB")
	})
}

// A read in the extended protocol ends with a Sync, which the check must not share.
func TestFailedCheckFailsNoStatement(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		c, admin := s.proxied.Dial(t), s.behind.As("postgres", "").Dial(t)
		admin.MustQuery(t, "BEGIN; LOCK keyless")
		harness.Must(t, c.Send(harness.Step{harness.Parse("", "TABLE keyless"), harness.Bind(""), harness.Execute(0), harness.Sync()}))
		harness.Eventually(t, "the read to wait", func() bool { return s.behind.Value(t, "SELECT count(*) FROM pg_locks WHERE NOT granted") != "0" })
		admin.MustQuery(t, "REVOKE EXECUTE ON FUNCTION pg_stat_get_xact_blocks_fetched FROM PUBLIC; COMMIT")
		if replies := c.Receive(); replies.Failed() {
			t.Error(replies)
		}
	})
}
