package sessions

import (
	"bytes"
	"testing"

	"pgcarpool/internal/relay"
	"pgcarpool/test/harness"
)

const (
	undrawn     = "55000"
	readLastval = "SELECT lastval() + 0"
	setUpQuery  = "^DISCARD SEQUENCES"
)

// afterADraw runs try just after another client has drawn a value. It goes on until try reports that it has met the
// set-up which discards that value, since the pool may give out another backend.
func afterADraw(t *testing.T, s *stage, r *relay.Relay, try func() bool) {
	other := s.proxied.Dial(t)
	harness.Eventually(t, "a set-up", func() bool {
		r.SetRule(nil)
		other.MustQuery(t, "SELECT nextval('spare')")
		other.MustQuery(t, "SELECT 1") // answered once the backend is back
		return try()
	})
}

func TestFailedSetUpShowsNobodyElsesValue(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *relay.Relay) {
		afterADraw(t, s, r, func() bool {
			replaced := replaceQuery(r, setUpQuery, cancelledQuery)
			if replies := s.proxied.Dial(t).Query(readLastval); replies.Code() == "" || len(replies.Rows()) > 0 {
				t.Fatalf("got:\n%v", replies)
			}
			return replaced()
		})
	})
}

func expectUndrawnOrCancelled(t *testing.T, replies harness.Transcript) {
	t.Helper()
	if code := replies.Code(); code != undrawn && code != canceled {
		t.Fatalf("got:\n%v", replies)
	}
}

func TestSetUpOutlastsAShortTimeout(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *relay.Relay) {
		c := s.proxied.With("statement_timeout", "900").Dial(t)
		afterADraw(t, s, r, func() bool {
			replaced := replaceQuery(r, setUpQuery, cancelledQuery)
			expectUndrawnOrCancelled(t, c.Query(readLastval))
			return replaced()
		})
	})
}

// answerOf sends sql, and returns once it is answered or a backend waits for a lock.
func answerOf(t *testing.T, s *stage, c *harness.Client, sql string) <-chan harness.Transcript {
	answer := make(chan harness.Transcript, 1)
	go func() { answer <- c.Query(sql) }()
	harness.Eventually(t, "an answer or a wait", func() bool { return len(answer) > 0 || s.waitsForLock(t) })
	return answer
}

func (s *stage) waitsForLock(t *testing.T) bool {
	return s.behind.Value(t, `SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
		WHERE datname = current_database() AND NOT granted`) != "0"
}

// acquaint shows the proxy the names in sql, so that no look-up will come between the set-up and that statement.
func acquaint(t *testing.T, s *stage, sql string) {
	c := s.proxied.Dial(t)
	for _, sql := range []string{"SELECT nextval('spare')", "SELECT nextval('spare')", sql, "SELECT 1"} {
		c.MustQuery(t, sql)
	}
}

func TestCancelSparesTheSetUp(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *relay.Relay) {
		c, holder := s.proxied.Dial(t), s.behind.Dial(t)
		acquaint(t, s, readLastval)
		afterADraw(t, s, r, func() bool {
			holder.MustQuery(t, "SELECT pg_advisory_lock(1)")
			replaced := replaceQuery(r, setUpQuery, slowDiscard)
			answer := answerOf(t, s, c, readLastval)
			harness.Must(t, c.Cancel(s.proxy.Addr))
			holder.MustQuery(t, "SELECT pg_advisory_unlock(1)")
			expectUndrawnOrCancelled(t, <-answer)
			return replaced()
		})
	})
}

func TestCancelDuringTheSetUpReachesTheStatement(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *relay.Relay) {
		c := s.proxied.Dial(t)
		acquaint(t, s, "SELECT pg_sleep(0)")
		afterADraw(t, s, r, func() bool {
			c.MustQuery(t, "SELECT 1")
			held, release := holdMessage(t, r, func(m relay.Message) bool {
				return m.Is(relay.ToClient, 'C') && bytes.HasPrefix(m.Body, []byte("DISCARD"))
			})
			harness.Must(t, c.Send(harness.Query(longSleep)))
			awaitRunning(t, s.behind, "pg_sleep(1000)", 1)
			harness.Must(t, c.Cancel(s.proxy.Addr))
			release()
			if replies := c.Receive(); replies.Code() != canceled {
				t.Fatalf("got:\n%v", replies)
			}
			return held()
		})
	})
}

func TestCancelWhileTheBackendGetsItsSettings(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *relay.Relay) {
		c := s.proxied.With("app.secret", "awaited").Dial(t) // a login gives a backend no custom setting's value
		acquaint(t, s, "SELECT 2")
		held, release := holdMessage(t, r, func(m relay.Message) bool {
			return m.Is(relay.ToServer, 'B') && bytes.Contains(m.Body, []byte("awaited"))
		})
		harness.Must(t, c.Send(harness.Query("SELECT 2")))
		harness.Eventually(t, "the setting to be sent", held)
		harness.Must(t, c.Cancel(s.proxy.Addr))
		release()
		if replies := c.Receive(); replies.Code() != canceled {
			t.Fatalf("got:\n%v", replies)
		}
		expectValues(t, c, "SHOW app.secret", "awaited")
	})
}

// A replay clears its backend inside its own transaction, which the server skips if the Parse fails.
// failReplayAfterADraw returns a client whose insert has failed so: it is replayed because its table is locked, and
// its call pins the backend.
func failReplayAfterADraw(t *testing.T, s *stage, beforeInsert func()) *harness.Client {
	s.behind.Dial(t).MustQuery(t, "BEGIN; LOCK keyless")
	other, c := s.proxied.With("lock_timeout", "50").Dial(t), s.proxied.With("lock_timeout", "50").Dial(t)
	other.MustQuery(t, "SELECT nextval('spare')")
	other.MustQuery(t, "SELECT 1") // answered once the backend is back
	beforeInsert()
	if replies := c.Do(harness.Extended("INSERT INTO keyless VALUES (setseed(0))")); replies.Code() != "55P03" {
		t.Fatalf("got:\n%v", replies)
	}
	return c
}

func TestPinAfterAFailedReplayShowsNobodyElsesValue(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := failReplayAfterADraw(t, s, func() {})
		s.awaitPins(t, 1)
		if replies := c.Query(readLastval); replies.Code() != undrawn {
			t.Fatalf("got:\n%v", replies)
		}
	})
}
