package sessions

import (
	"bytes"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	undrawn     = "55000"
	readLastval = "SELECT lastval() + 0"
)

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

func TestCancelWhileTheBackendGetsItsSettings(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.With("application_name", "awaited").Dial(t) // no backend logs in with that
		acquaint(t, s, "SELECT 2")
		held, release := holdMessage(t, r, func(m faultlink.Message) bool {
			return m.Is(faultlink.ToServer, 'B') && bytes.Contains(m.Body, []byte("awaited"))
		})
		harness.Must(t, c.Send(harness.Query("SELECT 2")))
		harness.Eventually(t, "the setting to be sent", held)
		harness.Must(t, c.Cancel(s.proxy.Addr))
		release()
		if replies := c.Receive(); replies.Code() != canceled {
			t.Fatalf("got:\n%v", replies)
		}
		expectValues(t, c, "SHOW application_name", "awaited")
	})
}

// failReplayAfterADraw returns a client whose insert has failed at its Parse, on a backend that has just drawn a value
// for another: it is replayed because its table is locked, and its call pins the backend.
func failReplayAfterADraw(t *testing.T, s *stage) *harness.Client {
	s.behind.Dial(t).MustQuery(t, "BEGIN; LOCK keyless")
	other, c := s.proxied.With("lock_timeout", "50").Dial(t), s.proxied.With("lock_timeout", "50").Dial(t)
	other.MustQuery(t, "SELECT nextval('spare')")
	other.MustQuery(t, "SELECT 1") // answered once the backend is back
	if replies := c.Do(harness.Extended("INSERT INTO keyless VALUES (setseed(0))")); replies.Code() != "55P03" {
		t.Fatalf("got:\n%v", replies)
	}
	return c
}

func TestPinAfterAFailedReplayShowsNobodyElsesValue(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := failReplayAfterADraw(t, s)
		s.awaitPins(t, 1)
		if replies := c.Query(readLastval); replies.Code() != undrawn {
			t.Fatalf("got:\n%v", replies)
		}
	})
}

// The merge engine would keep the settings for as long as it keeps the insert's form.
func TestInsertsUnderBulkySettingsPassThrough(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c, before := s.proxied.Dial(t), s.proxy.Metrics(t)
		c.MustQuery(t, "SELECT FROM set_config('search_path', 'public,' || repeat('s', 5000), false)")
		c.MustQuery(t, "INSERT INTO keyless VALUES ('passed')")
		if n := s.proxy.Metrics(t).Since(before).Inserts("passed"); n != 1 {
			t.Errorf("%d inserts passed through", n)
		}
		c.MustQuery(t, "RESET search_path")
		expectMerged(t, s, c)
	})
}
