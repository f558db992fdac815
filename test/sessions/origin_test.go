package sessions

import (
	"testing"

	"pgcarpool/internal/testkit/localpg"
	"pgcarpool/test/harness"
)

// An origin belongs to the whole cluster, so the test has a server of its own.
func TestOriginThatNoTextNamesReachesNoOtherClient(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "off"}})
		direct := pg.NewDatabase(t, `SELECT pg_replication_origin_create('loader');
			CREATE TABLE steps AS SELECT 'pg_replication_origin_session_setup' AS step;
			CREATE FUNCTION step() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %I(%L)', (TABLE steps), 'loader'); END$$`)
		proxied := direct.Via(harness.StartProxy(t, direct.URL()).Addr)
		loader := proxied.Dial(t)
		loader.MustQuery(t, "SELECT step()")
		for range 8 { // each takes another backend
			if has := proxied.Dial(t).MustQuery(t, "BEGIN; SELECT pg_replication_origin_session_is_setup()"); has[0] != "f" {
				t.Fatal("another client has the loader's origin")
			}
		}
	})
}
