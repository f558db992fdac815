package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// An origin belongs to the whole cluster, so the test has a server of its own.
func TestOriginThatNoTextNamesReachesNoOtherClient(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "off"}})
		direct := pg.NewDatabase(t, `SELECT pg_replication_origin_create('loader');
			CREATE TABLE steps AS SELECT 'pg_replication_origin_session_setup' AS step;
			CREATE FUNCTION step() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %I(%L)', (TABLE steps), 'loader'); END$$;
			CREATE FUNCTION pid() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN EXECUTE 'SELECT pg_backend_pid()' INTO n; RETURN n; END$$;
			CREATE ROLE plain LOGIN`)
		proxied := direct.Via(harness.StartProxy(t, direct.URL()).Addr)
		hasOrigin := func(c *harness.Client) bool {
			return c.MustQuery(t, "BEGIN; SELECT pg_replication_origin_session_is_setup()")[0] == "t"
		}

		plain, pids := proxied.As("plain", "").Dial(t), map[string]bool{}
		const calls = 20
		for range calls {
			pids[plain.MustQuery(t, "SELECT pid()")[0]] = true
		}
		if len(pids) == calls {
			t.Error("each call of a role that can set no origin had a new backend")
		}

		loader := proxied.Dial(t)
		loader.MustQuery(t, "SELECT step()")
		for range 8 { // each takes another backend
			if hasOrigin(proxied.Dial(t)) {
				t.Fatal("another client has the loader's origin")
			}
		}
		if !hasOrigin(loader) {
			t.Error("the loader has lost its origin")
		}
	})
}

func TestOriginThatIsSetWithBorrowedRightsReachesNoOtherClient(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ grant, call string }{
		"a definer's":   {"ALTER FUNCTION step SECURITY DEFINER", "SELECT step()"},
		"a superuser's": {"CREATE ROLE boss SUPERUSER ROLE plain", "BEGIN; SET LOCAL ROLE boss; SELECT step(); COMMIT"},
		"a role's": {
			"CREATE ROLE loading ROLE plain; GRANT EXECUTE ON FUNCTION pg_replication_origin_session_setup TO loading",
			"BEGIN; SET LOCAL ROLE loading; SELECT step(); COMMIT",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
				pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "off"}})
				direct := pg.NewDatabase(t, `SELECT pg_replication_origin_create('loader'); CREATE ROLE plain LOGIN NOINHERIT;
					CREATE TABLE steps AS SELECT 'pg_replication_origin_session_setup' AS step; GRANT SELECT ON steps TO PUBLIC;
					CREATE FUNCTION step() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %I(%L)', (TABLE steps), 'loader'); END$$;`+c.grant)
				proxied := direct.Via(harness.StartProxy(t, direct.URL()).Addr).As("plain", "")
				owner := proxied.Dial(t)
				owner.MustQuery(t, c.call)
				owner.Close()
				// One session at a time can have an origin.
				other := direct.Dial(t)
				harness.Eventually(t, "the origin to be free", func() bool {
					return !other.Query("SELECT pg_replication_origin_session_setup('loader')").Failed()
				})
			})
		})
	}
}
