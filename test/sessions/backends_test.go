package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// State that follows a client does not depend on any backend, so it outlives them all.
func TestStateOutlivesEveryBackend(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		c := s.connect(t, asIs)
		compare := func(messages string) {
			step := parseMessages(t, messages)
			s.same(t, step, c.direct.Do(step), c.proxied.Do(step))
		}
		compare("Q SET ROLE other; SET app.secret = 'kept'; PREPARE p AS SELECT 1; SELECT nextval('spare')")
		compare("P i INSERT INTO t (k) VALUES ($1) RETURNING id | S | B i 1 | E | S | P - SELECT 2 | S")
		s.crowd.hush(func() {
			admin := s.behind.As("postgres", "").Dial(t)
			admin.MustQuery(t, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
				WHERE datname = current_database() AND usename = 'app'`)
		})
		s.crowd.shuffle(t)
		compare("B | E | S | Q EXECUTE p; SELECT current_user, current_setting('app.secret'), lastval(), currval('spare')")
		compare("B i 2 | E | S")
	})
}

// A client that has lost a lock with its backend must not go on as if it held it.
func TestPinnedClientEndsWithItsBackend(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		pid := c.MustQuery(t, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)")[0]
		s.behind.Exec(t, "SELECT pg_terminate_backend("+pid+", 60000)")
		if replies := c.Do(harness.Query("INSERT INTO t (k) VALUES (1)")); !replies.Failed() {
			t.Fatalf("got:\n%v", replies)
		}
		s.awaitPins(t, 0)
	})
}

// The same holds for a client that never pauses, and whose inserts do not go to that backend.
func TestBusyPinnedClientEndsWithItsBackend(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		c, admin := s.proxied.Dial(t), s.behind.Dial(t)
		c.MustQuery(t, "INSERT INTO keyless VALUES ('before')")
		pid := c.MustQuery(t, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)")[0]
		terminated := make(chan harness.Transcript, 1)
		go func() {
			terminated <- admin.Query("SELECT pg_terminate_backend(" + pid + "); SELECT pg_advisory_lock(1)")
		}()
		for lost := false; !c.Query("INSERT INTO keyless VALUES ('a')").Failed(); lost = len(terminated) > 0 {
			if lost {
				t.Fatal("an insert that was sent after another client got the lock has succeeded")
			}
		}
	})
}
