package access

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// admission logs in, and returns the refusal's code or what the session may do.
func admission(t *testing.T, target harness.Target) string {
	t.Helper()
	conn, err := connect(target.URL())
	if err != nil {
		return summary(err)[:5]
	}
	defer conn.Close(t.Context())
	superuser := conn.ParameterStatus("is_superuser")
	_, err = conn.Exec(t.Context(), "SET SESSION AUTHORIZATION postgres").ReadAll()
	return fmt.Sprint("superuser ", superuser, ", may become another: ", err == nil)
}

// Each node remembers logins for an hour, and can read less of the catalog than the one before.
func TestRandomChangesOfARoleReachItsNextLogin(t *testing.T) {
	changes := [][2]string{ // and what undoes each
		{"ALTER ROLE app NOLOGIN", "ALTER ROLE app LOGIN"},
		{"ALTER ROLE app SUPERUSER", "ALTER ROLE app NOSUPERUSER"},
		{"ALTER ROLE app PASSWORD 'second'", "ALTER ROLE app PASSWORD 'first'"},
		{"ALTER ROLE app PASSWORD NULL", "ALTER ROLE app PASSWORD 'first'"},
		{"ALTER ROLE app VALID UNTIL '2001-01-01'", "ALTER ROLE app VALID UNTIL 'infinity'"},
		{"REVOKE team FROM app", "GRANT team TO app"},
		{"REVOKE staff FROM team", "GRANT staff TO team"},
		{"ALTER ROLE team NOINHERIT", "ALTER ROLE team INHERIT"},
		{"REVOKE CONNECT ON DATABASE shop FROM staff", "GRANT CONNECT ON DATABASE shop TO staff"},
		{"REVOKE SET ON PARAMETER log_statement FROM staff", "GRANT SET ON PARAMETER log_statement TO staff"},
		{"ALTER DATABASE shop ALLOW_CONNECTIONS false", "ALTER DATABASE shop ALLOW_CONNECTIONS true"},
	}
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE DATABASE shop")
		s.exec(t, "CREATE DATABASE closed")
		s.exec(t, `CREATE ROLE team ROLE app; CREATE ROLE staff ROLE team; CREATE ROLE node LOGIN PASSWORD 'pw';
			REVOKE CONNECT ON DATABASE shop FROM PUBLIC; GRANT CONNECT ON DATABASE shop TO staff; GRANT SET ON PARAMETER log_statement TO staff`)
		inDatabase(s.admin, "closed").Exec(t, "REVOKE SELECT ON pg_roles, pg_auth_members FROM PUBLIC; GRANT SELECT (rolname, rolpassword) ON pg_authid TO node")
		node := s.admin.As("node", "pw")
		proxies := []*harness.Proxy{
			harness.StartProxy(t, s.URL, "--login-cache=1h"),
			harness.StartProxy(t, node.URL(), "--login-cache=1h"),
			harness.StartProxy(t, inDatabase(node, "closed").URL(), "--login-cache=1h", "--auth-query", "SELECT rolname, rolpassword FROM pg_authid WHERE rolname = $1"),
		}
		app := inDatabase(s.app, "shop")
		apply := func(sql string) {
			s.exec(t, sql)
			for n, target := range []harness.Target{app, app.With("options", "--log_statement=none")} {
				want := admission(t, target)
				for i, proxy := range proxies {
					expect(t, fmt.Sprintf("login %d on node %d after %s", n, i, sql), admission(t, target.Via(proxy.Addr)), want)
				}
			}
		}
		apply("SELECT")
		random := rand.New(rand.NewPCG(1, 1))
		for _, i := range random.Perm(len(changes)) {
			other := changes[random.IntN(len(changes))]
			for _, sql := range []string{changes[i][0], other[0], changes[i][1], other[1]} {
				apply(sql)
			}
		}
	})
}

// Before version 17 a backend keeps the right to become another role, if it has started as a superuser.
func TestBackendOfABriefSuperuserServesNoLaterLogin(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, s.URL, "--login-cache=1h").Addr)
		clients := dialMany(t, app, 4)
		s.exec(t, "ALTER ROLE app SUPERUSER")
		for _, sql := range []string{"BEGIN; TABLE t", "COMMIT"} {
			for _, c := range clients {
				c.MustQuery(t, sql)
			}
		}
		s.exec(t, "ALTER ROLE app NOSUPERUSER")
		for _, c := range dialMany(t, app, 4) {
			c.MustQuery(t, "BEGIN; TABLE t")
			expect(t, "becoming another role", c.Query("SET SESSION AUTHORIZATION postgres").Code(), "42501")
		}
	})
}

// The operator's script is one transaction, in which another client's statement opens a backend with what is still the password.
func TestPurgeThatIsCommittedLateEndsTheIntruder(t *testing.T) {
	for name, change := range map[string]string{"password": "ALTER ROLE app PASSWORD 'second'", "nologin": "ALTER ROLE app NOLOGIN"} {
		t.Run(name, func(t *testing.T) {
			eachChecker(t, func(t *testing.T, s site) {
				app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
				intruder, worker, operator := app.Dial(t), app.Dial(t), s.admin.Dial(t)
				operator.MustQuery(t, "BEGIN; "+change+"; "+killApp)
				worker.MustQuery(t, "SELECT current_user")
				worker.MustQuery(t, insert)
				operator.MustQuery(t, "COMMIT")
				expect(t, "the intruder's write failed", intruder.Query(insert).Failed(), true)
				expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "1")
			})
		})
	}
}

func TestChangeThatFollowsItsPurgeEndsTheIntruder(t *testing.T) {
	eachChecker(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
		intruder := app.Dial(t)
		s.exec(t, killApp)
		later := app.Dial(t)
		later.MustQuery(t, "SELECT current_user")
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		harness.Eventually(t, "the intruder to be cut off", func() bool { return intruder.Query("SELECT current_user").Broken() })
		expect(t, "a client from after the purge", value(later, "SELECT current_user"), "app")
	})
}
