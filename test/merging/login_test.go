package merging

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"pgcarpool/test/harness"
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
