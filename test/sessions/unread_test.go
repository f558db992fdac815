package sessions

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// unreadUse is a client that has made a setting through a view whose table is locked as soon as it commits. The same
// transaction has drawn the second value of a sequence, and begun to listen.
type unreadUse struct {
	user   *harness.Client // its COMMIT has been sent
	locker *harness.Client // gets the lock on the view's table at that commit
}

func useUnreadView(t *testing.T, s *stage) unreadUse {
	u := unreadUse{user: s.proxied.Dial(t), locker: s.behind.Dial(t)}
	u.user.MustQuery(t, "CREATE SEQUENCE turns; SELECT nextval('turns')")
	u.user.MustQuery(t, "BEGIN; SELECT FROM private; SELECT nextval('turns'); LISTEN news")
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

// The proof takes no lock on a table, so a migration costs the client neither a wait nor a pin.
func TestLockedTableKeepsNoStateFromBeingSaved(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		u := useUnreadView(t, s)
		u.expectCommitted(t)
		u.expectOtherState(t, s)
		u.expectOwnSetting(t, s)
		s.awaitPins(t, 0)
	})
}

// takeAllPins returns one of the clients that have one.
func takeAllPins(t *testing.T, s *stage) (holder *harness.Client) {
	for key := range pinnedBackends {
		holder = s.proxied.Dial(t)
		holder.MustQuery(t, fmt.Sprintf("SELECT pg_advisory_lock(%d)", key))
	}
	return holder
}

// lockUnseen has a client take a lock in a way that shows only afterwards if unproved code is shared, and waits until it has. It returns its backend's ID.
func lockUnseen(t *testing.T, s *stage, c *harness.Client) (pid string) {
	harness.Must(t, c.Send(harness.Query("SELECT run('SELECT pg_advisory_' || 'lock(99)')")))
	harness.Eventually(t, "the lock to be taken", func() bool {
		pid = s.behind.Value(t, `SELECT max(l.pid) FROM pg_locks l JOIN pg_stat_activity USING (pid)
			WHERE datname = current_database() AND objid = 99 AND state = 'idle' AND query LIKE '%is_holdable%'`)
		return pid != "NULL"
	})
	return pid
}

func TestSessionWithoutAPinEndsRatherThanLoseState(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "5s", "--unproved-code", "share"}, func(t *testing.T, s *stage) {
		takeAllPins(t, s)
		c := s.proxied.Dial(t)
		lockUnseen(t, s, c)
		if replies := c.Receive(); replies.Failed() {
			t.Fatalf("got:\n%v", replies)
		}
		if last := c.Next(); !strings.Contains(last, `Severity="FATAL"`) || !strings.Contains(last, "53300") {
			t.Fatalf("got %s", last)
		}
	})
}

// The session's lock has gone with its backend, so it must not go on.
func TestSessionEndsIfItsBackendIsLostBeforeItsStateIsRead(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		pid := c.MustQuery(t, "BEGIN; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid()) FROM take_lock(99)")[0]
		c.MustQuery(t, "INSERT INTO keyless VALUES ('committed')")
		held, release := holdMessage(t, r, func(m faultlink.Message) bool {
			return m.Is(faultlink.ToServer, 'Q') && bytes.Contains(m.Body, []byte("is_holdable")) && bytes.Contains(m.Body, []byte("advisory"))
		})
		harness.Must(t, c.Send(harness.Query("COMMIT")))
		harness.Eventually(t, "the locks to be asked for", held)
		s.behind.Exec(t, "SELECT pg_terminate_backend("+pid+")", "SELECT pg_advisory_lock(99)")
		release()
		expectEnding(t, c.Receive(), "", "I")
		if last := c.Next(); !strings.Contains(last, `Severity="FATAL"`) || !strings.Contains(last, "57P01") {
			t.Errorf("got %s", last)
		}
		expectValues(t, s.proxied.Dial(t), "TABLE keyless", "committed")
	})
}

func TestSessionEndsIfItsBackendIsLostWhileItWaitsForAPin(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m", "--unproved-code", "share"}, func(t *testing.T, s *stage) {
		takeAllPins(t, s)
		c := s.proxied.Dial(t)
		s.behind.Exec(t, "SELECT pg_terminate_backend("+lockUnseen(t, s, c)+")")
		expectEnding(t, c.Receive(), "", "I")
		if last := c.Next(); !strings.Contains(last, `Severity="FATAL"`) || !strings.Contains(last, "57P01") {
			t.Errorf("got %s", last)
		}
	})
}

func TestWaitingSessionTakesAPinThatComesFree(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m", "--unproved-code", "share"}, func(t *testing.T, s *stage) {
		holder, c := takeAllPins(t, s), s.proxied.Dial(t)
		pid := lockUnseen(t, s, c)
		expectMerged(t, s, s.proxied.Dial(t))
		holder.MustQuery(t, "SELECT pg_advisory_unlock_all()")
		if replies := c.Receive(); replies.Failed() {
			t.Fatalf("got:\n%v", replies)
		}
		expectValues(t, c, "SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid()), pg_advisory_unlock(99)", pid+"|t")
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
