package merging

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// VACUUM FULL of a database locks each catalog in turn. A direct login does not read this one.
func TestLoginOutwaitsItsLockTimeoutOnACatalog(t *testing.T) {
	eachStage(t, nil, func(t *testing.T, s *stage) {
		s.admin("BEGIN; LOCK pg_depend")
		done := make(chan error, 1)
		go func() {
			conn, err := pgconn.Connect(t.Context(), s.proxied().With("lock_timeout", "1ms").URL())
			if err == nil {
				err = conn.Close(t.Context())
			}
			done <- err
		}()
		const waiting = `SELECT pid FROM pg_locks WHERE relation = 'pg_depend'::regclass AND waitstart < now() - interval '100 ms'
			AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`
		harness.Eventually(t, "the login to end or to wait", func() bool { return len(done) > 0 || len(s.watcher.MustQuery(t, waiting)) > 0 })
		s.admin("COMMIT")
		harness.Must(t, <-done)
	}, "--connect-timeout", "1m")
}

// If the inspection of a new backend fails, the whole node takes the primary to be down. A search path can
// fail a query while one of its schemas is being dropped. These operators make it fail every time.
func TestLoginIgnoresItsSearchPath(t *testing.T) {
	schema := []string{`CREATE SCHEMA own;
		CREATE FUNCTION own.fail(oid, oid) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RAISE invalid_schema_name; END';
		CREATE OPERATOR own.= (LEFTARG = oid, RIGHTARG = oid, FUNCTION = own.fail); GRANT USAGE ON SCHEMA own TO other`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		s.admin("ALTER ROLE other IN DATABASE " + s.direct.Database + " SET search_path = own, pg_catalog")
		if got := s.proxied().As("other", "").Value(t, "SHOW search_path"); got != "own, pg_catalog" {
			t.Errorf("the session's search_path is %q", got)
		}
	})
}
