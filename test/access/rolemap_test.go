package access

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// startMapped gives the clients of pod_* the backends of app, and returns how to log in as one of them.
func startMapped(t *testing.T, s site) func(role string) harness.Target {
	v := vault{s, t.TempDir()}
	v.rotate(t, "app", "shared")
	proxy := harness.StartProxy(t, s.URL, "--role-map=pod_*=app", "--backend-password-roles=app", "--backend-password-dir", v.dir)
	return func(role string) harness.Target { return s.admin.As(role, "own").Via(proxy.Addr) }
}

func TestRoleMapGivesNobodyMoreThanSetRoleWould(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		as := startMapped(t, s)
		roles := map[string]struct{ setup, author string }{
			"pod_member":   {"GRANT app TO pod_member", "app"},
			"pod_as_app":   {"GRANT app TO pod_as_app; ALTER ROLE pod_as_app SET role = app", "app"},
			"pod_stranger": {"", "pod_stranger"},
			"pod_limited":  {"GRANT app TO pod_limited; ALTER ROLE pod_limited SET statement_timeout = '1h'", "pod_limited"},
			"pod_super":    {"ALTER ROLE pod_super SUPERUSER", "pod_super"},
			"unlisted":     {"GRANT app TO unlisted", "unlisted"},
			"pod_no_set":   {"DO $$BEGIN IF current_setting('server_version_num')::int >= 160000 THEN EXECUTE 'GRANT app TO pod_no_set WITH SET FALSE'; END IF; END$$", "pod_no_set"},
		}
		for role, want := range roles {
			s.exec(t, "CREATE ROLE "+role+" LOGIN PASSWORD 'own'; "+want.setup)
			client := as(role).Dial(t)
			expect(t, role+"'s insert", value(client, insert), want.author)
			expect(t, role+"'s session", value(client, "SELECT session_user"), want.author)
			expectLogin(t, role+" with the backend role's password", as(role).As(role, "shared"), "28P01")
		}
		s.exec(t, "ALTER ROLE pod_member NOLOGIN")
		expectLogin(t, "a role that may not log in", as("pod_member"), "28000")
	})
}

func TestRevocationEndsOnlyItsRolesMappedClients(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		as := startMapped(t, s)
		s.exec(t, "CREATE ROLE staff IN ROLE app; CREATE ROLE pod_stays LOGIN PASSWORD 'own' IN ROLE app")
		stays := as("pod_stays").Dial(t)
		dial := func(role string) *harness.Client {
			s.exec(t, "CREATE ROLE "+role+" LOGIN PASSWORD 'own' IN ROLE staff")
			client := as(role).Dial(t)
			expect(t, role+"'s insert", value(client, insert), "app")
			return client
		}
		for _, c := range []struct{ role, revoke, request string }{
			{"pod_1", "REVOKE staff FROM pod_1", "INSERT INTO t (n) VALUES (2)"},
			{"pod_2", "DROP ROLE pod_2", "BEGIN; INSERT INTO t (n) VALUES (2); COMMIT"},
			{"pod_3", "REVOKE app FROM staff", "SELECT count(*) FROM t"},
		} {
			client := dial(c.role)
			client.MustQuery(t, c.request)
			s.exec(t, "DELETE FROM t; "+c.revoke)
			expect(t, "the next request fails after "+c.revoke, client.Query(c.request).Failed(), true)
			expect(t, "another role's insert", value(stays, insert), "app")
			expect(t, "rows of the revoked role", s.admin.Value(t, "SELECT count(*) FROM t WHERE n = 2"), "0")
		}

		s.exec(t, "GRANT app TO staff")
		client := dial("pod_4")
		client.MustQuery(t, "BEGIN; SELECT pg_advisory_lock(1)")
		s.exec(t, "ALTER ROLE pod_4 NOLOGIN")
		harness.Eventually(t, "the end of a client in a transaction", func() bool { return client.Query("SELECT 2").Failed() })
	})
}
