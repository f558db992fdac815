package sessions

import (
	"fmt"
	"strings"
	"testing"

	"pgcarpool/test/harness"
)

// unreadUse is a client that has made a setting through a view which the proxy has never been able to read. The same
// transaction has drawn the second value of a sequence, and begun to listen.
type unreadUse struct {
	user   *harness.Client // its COMMIT has been sent
	pid    string          // of its backend
	locker *harness.Client // gets the lock on the view's table at that commit
}

func useUnreadView(t *testing.T, s *stage) unreadUse {
	u := unreadUse{user: s.proxied.Dial(t), locker: s.behind.Dial(t)}
	u.user.MustQuery(t, "CREATE SEQUENCE turns; SELECT nextval('turns')")
	u.user.MustQuery(t, "BEGIN; SELECT FROM private; SELECT nextval('turns'); LISTEN news")
	u.pid = u.user.MustQuery(t, "SELECT pg_backend_pid()")[0]
	s.behind.Exec(t, "CREATE VIEW counting AS SELECT set_config('app.counting', 'mine', false), count(*) FROM private")
	harness.Must(t, u.locker.Send(harness.Query("BEGIN; LOCK private")))
	harness.Eventually(t, "the lock to be asked for", func() bool {
		return s.behind.Value(t, `SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
			WHERE datname = current_database() AND relation = 'private'::regclass AND NOT granted`) == "1"
	})
	u.user.MustQuery(t, "TABLE counting")
	harness.Must(t, u.user.Send(harness.Query("COMMIT")))
	u.locker.Receive()
	return u
}

func (u unreadUse) expectCommitted(t *testing.T) {
	t.Helper()
	if replies := u.user.Receive(); replies.Failed() || !strings.Contains(replies[0], "COMMIT") {
		t.Fatalf("got:\n%v", replies)
	}
}

func (u unreadUse) expectOwnSetting(t *testing.T, s *stage) {
	t.Helper()
	const read = "SELECT coalesce(nullif(current_setting('app.counting', true), ''), 'unset')"
	for range 2 { // the first may still run on the backend that has it
		expectValues(t, u.user, read, "mine")
		if got := s.proxied.Value(t, read); got != "unset" {
			t.Errorf("another client has %q", got)
		}
	}
}

func (u unreadUse) expectOtherState(t *testing.T, s *stage) {
	t.Helper()
	expectValues(t, u.user, "SELECT lastval()", "2")
	for _, payload := range []string{"first", "second"} { // a repeat of the first would come before the second
		s.behind.Exec(t, "NOTIFY news, '"+payload+"'")
		if got := u.user.Next(); !strings.Contains(got, payload) {
			t.Errorf("got %s for the %s notification", got, payload)
		}
	}
}

// takeAllPins returns one of the clients that have one.
func takeAllPins(t *testing.T, s *stage) (holder *harness.Client) {
	s.proxied.Dial(t).MustQuery(t, "LISTEN other") // the shared listener counts as one
	for key := range pinnedBackends - 1 {
		holder = s.proxied.Dial(t)
		holder.MustQuery(t, fmt.Sprintf("SELECT pg_advisory_lock(%d)", key))
	}
	return holder
}

func awaitRefusedPin(t *testing.T, s *stage) {
	t.Helper()
	harness.Eventually(t, "a pin to be refused", func() bool { return s.gauge(t, "pgcarpool_backend_refusals_total", `reason="pin"`) > 0 })
}

func TestSessionPinnedForALockKeepsAllItsState(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		u := useUnreadView(t, s)
		u.expectCommitted(t)
		s.awaitPins(t, 1)
		u.expectOtherState(t, s)
		if replies := u.user.Do(parseMessages(t, "P s SELECT 2 | S")); replies.Failed() {
			t.Fatalf("got:\n%v", replies)
		}
		u.locker.MustQuery(t, "COMMIT")
		u.expectOwnSetting(t, s)
		s.awaitPins(t, 0)
	})
}

func TestSessionWithoutAPinWaitsForTheLock(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		takeAllPins(t, s)
		u := useUnreadView(t, s)
		awaitRefusedPin(t, s)
		expectMerged(t, s, s.proxied.Dial(t))
		u.locker.MustQuery(t, "COMMIT")
		u.expectCommitted(t)
		u.expectOtherState(t, s)
		u.expectOwnSetting(t, s)
	})
}

func TestSessionWithoutAPinEndsRatherThanLoseState(t *testing.T) {
	for name, c := range map[string]struct {
		wait, code string
		meanwhile  func(t *testing.T, s *stage, u unreadUse)
	}{
		"the lock lasts": {"10s", "53300", func(*testing.T, *stage, unreadUse) {}},
		"its backend is lost": {"10m", "57P01", func(t *testing.T, _ *stage, u unreadUse) {
			u.locker.MustQuery(t, "SELECT pg_terminate_backend("+u.pid+")")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			eachQuietStage(t, []string{"--backend-wait", c.wait}, func(t *testing.T, s *stage) {
				takeAllPins(t, s)
				u := useUnreadView(t, s)
				awaitRefusedPin(t, s)
				c.meanwhile(t, s, u)
				u.expectCommitted(t)
				if last := u.user.Next(); !strings.Contains(last, `Severity="FATAL"`) || !strings.Contains(last, c.code) {
					t.Fatalf("got %s", last)
				}
			})
		})
	}
}

func TestWaitingSessionTakesAPinThatComesFree(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		holder := takeAllPins(t, s)
		u := useUnreadView(t, s)
		awaitRefusedPin(t, s)
		holder.MustQuery(t, "SELECT pg_advisory_unlock_all()")
		u.expectCommitted(t)
		u.locker.MustQuery(t, "COMMIT")
		u.expectOwnSetting(t, s)
	})
}

// Before a function that deallocates, each of the client's statements is prepared again, which needs its tables' locks.
func TestStatementOutlastsALockOnItsTable(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.Exec(t, createForget)
		c, locker := s.proxied.Dial(t), s.behind.Dial(t)
		c.MustQuery(t, "PREPARE kept AS SELECT count(*) FROM private; PREPARE dropped AS SELECT 2; SET lock_timeout = 50")
		locker.MustQuery(t, "BEGIN; LOCK private")
		c.MustQuery(t, "SELECT forget()")
		locker.MustQuery(t, "COMMIT")
		expectValues(t, c, "EXECUTE kept", "0")
	})
}
