package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The level that backends log in with hides the default, so a stricter one must be found by other means.
func TestBackendsLogInWithADurableLevelAndKeepAStricterOne(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"synchronous_commit": "off"}})
		db := pg.NewDatabase(t, "CREATE ROLE usual LOGIN; CREATE ROLE strict LOGIN; CREATE ROLE lax LOGIN; CREATE ROLE masked LOGIN SUPERUSER",
			"ALTER ROLE strict SET synchronous_commit = 'Remote_Apply'; ALTER ROLE lax SET synchronous_commit = local; ALTER ROLE masked SET synchronous_commit = on")
		expect := func(proxied harness.Target, usual string) {
			t.Helper()
			for role, level := range map[string]string{"usual": usual, "strict": "remote_apply", "lax": "on"} {
				expectValues(t, proxied.As(role, "").Dial(t), "RESET ALL; SHOW synchronous_commit", level)
			}
			expectValues(t, proxied.As("usual", "").With("options", "-c synchronous_commit=local").Dial(t), "SHOW synchronous_commit", "local")
		}
		proxied := db.Via(harness.StartProxy(t, db.URL()).Addr)
		expect(proxied, "on")

		early := proxied.As("usual", "").Dial(t)
		db.Exec(t, "ALTER SYSTEM SET synchronous_commit = remote_apply", "SELECT pg_reload_conf()")
		harness.Eventually(t, "the reload", func() bool { return early.MustQuery(t, "SHOW synchronous_commit")[0] == "remote_apply" })
		for _, own := range []string{db.User, "masked"} { // whose own default hides the server's
			expect(db.Via(harness.StartProxy(t, db.As(own, "").URL()).Addr), "remote_apply")
		}
	})
}

func TestOnlyCommitsInDoubtTakeABarrier(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s"}})
		db := pg.NewDatabase(t, "CREATE TABLE t (at pg_lsn DEFAULT pg_current_wal_insert_lsn())")
		proxy := harness.StartProxy(t, db.URL())
		for _, level := range []string{"", "SET LOCAL synchronous_commit = off"} {
			c := db.Via(proxy.Addr).Dial(t)
			for range 5 {
				for _, sql := range []string{"BEGIN", level, "INSERT INTO t DEFAULT VALUES", "COMMIT"} {
					c.MustQuery(t, sql)
				}
				if late := db.Rows(t, "SELECT FROM t WHERE at >= pg_current_wal_flush_lsn()"); len(late) > 0 {
					t.Errorf("after %q, a row is not durable", level)
				}
			}
			if barriers := proxy.Metrics(t).Sum("pgcarpool_barriers_total"); (barriers > 0) != (level != "") {
				t.Errorf("%v barriers after %q", barriers, level)
			}
		}
	})
}
