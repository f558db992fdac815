package access

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestLoginUnderARenamedRolesNameIsTheNewRole(t *testing.T) {
	s := oneSite(t, "CREATE TABLE payroll AS SELECT 1 AS n; GRANT SELECT ON payroll TO app")
	app := s.app.Via(harness.StartProxy(t, s.URL, "--login-cache", "1h").Addr)
	old := app.Dial(t)
	expect(t, "before", value(old, "TABLE payroll")+value(old, insert), "1app")
	s.exec(t, "ALTER ROLE app RENAME TO senior; CREATE ROLE app LOGIN PASSWORD 'first'")
	heir := app.Dial(t)
	expect(t, "the renamed role's table", heir.Query("TABLE payroll").Code(), "42501")
	expect(t, "the author", value(heir, insert), "app")
	expect(t, "the renamed role's client goes on", value(old, "TABLE payroll")+value(old, insert)+value(old, "SELECT session_user"), "1seniorsenior")
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'senior'")
	_ = old.Send(harness.Query("INSERT INTO t (n) SELECT -1 FROM generate_series(1, 2)")) // it may have been ended already
	expect(t, "until its backends have ended", old.Receive().Failed(), true)
	expect(t, "its rows since", s.admin.Value(t, "SELECT count(*) FROM t WHERE n = -1"), "0")
}

// The old client's own statement opens the first backend of the new role.
func TestStatementOfADroppedRolesClientDoesNotRunAsItsHeir(t *testing.T) {
	for name, sql := range map[string]string{"passed through": "INSERT INTO t (n) SELECT 1 FROM generate_series(1, 2)", "merged": insert} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t)
			s.exec(t, "CREATE ROLE clerk LOGIN PASSWORD 'pw'")
			proxy := harness.StartProxy(t, s.URL, quickCache()...)
			old := s.app.As("clerk", "pw").Via(proxy.Addr).Dial(t)
			expect(t, "before", value(old, "SELECT current_user"), "clerk")
			outwaitCache()
			secret := s.admin.Value(t, "SELECT quote_literal(rolpassword) FROM pg_authid WHERE rolname = 'clerk'")
			s.exec(t, "DROP ROLE clerk; CREATE ROLE clerk LOGIN PASSWORD "+secret)
			s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE backend_type = 'client backend' AND usename IS NULL")
			expect(t, "the statement fails", old.Query(sql).Failed(), true)
			harness.Eventually(t, "the node to be done with it", func() bool {
				return gauge(t, proxy, "pgcarpool_backends_leased") == 0 && proxy.Metrics(t).Parked() == 0
			})
			expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
		})
	}
}
