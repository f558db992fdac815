package sessions

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each listener does something else while notifications arrive, and must get each once, in order.
func TestBusyListenersLoseNothing(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		const count = 1000
		var wg sync.WaitGroup
		for i, work := range [][]string{
			{"INSERT INTO keyless VALUES ('a')"},
			{"BEGIN", "SELECT count(*) FROM t", "COMMIT"},
			{"SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"},
			{"LISTEN other", "LISTEN news", "UNLISTEN other", "SELECT 1"},
			{"SELECT count(*) FROM pg_listening_channels()"},
			{"BEGIN; LISTEN other; COMMIT", "SELECT run('UNLISTEN other')"},
			{"BEGIN; LISTEN other; COMMIT", "BEGIN", "UNLISTEN *", "LISTEN news", "COMMIT"},
		} {
			encoding, accent := "UTF8", "é"
			if i%2 == 1 {
				encoding, accent = "LATIN1", "\xe9"
			}
			var want []string
			for n := range count {
				want = append(want, fmt.Sprintf(`Channel="news" Payload=%q`, fmt.Sprint(accent, n)))
			}
			c := s.proxied.With("client_encoding", encoding).Dial(t)
			c.MustQuery(t, "LISTEN news")
			wg.Go(func() {
				var got []string
				for i, deadline := 0, time.Now().Add(harness.Patience); len(got) < count && time.Now().Before(deadline); i++ {
					replies := c.Query(work[i%len(work)])
					if replies.Failed() {
						t.Errorf("%q:\n%v", work, replies)
						return
					}
					got = append(got, replies.Lines("NotificationResponse")...)
				}
				if !slices.Equal(got, want) {
					t.Errorf("%q: got %d notifications, want %d in order", work, len(got), count)
				}
			})
		}
		notifier := s.behind.Dial(t)
		for n := range count {
			notifier.MustQuery(t, fmt.Sprintf("NOTIFY news, 'é%d'", n))
		}
		wg.Wait()
	})
}

func TestListenerIsToldWhenNotificationsAreLost(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "LISTEN news")
		s.behind.Exec(t, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
			WHERE application_name = 'pgcarpool listen' AND datname = current_database()`)
		if replies := (harness.Transcript{c.Next(), c.Next()}); replies.Code() != "08006" || !replies.Broken() {
			t.Fatalf("got:\n%v", replies)
		}
	})
}

// The shared backend's notification is held up until the proxy next speaks to that backend.
func TestRequestComesAfterWhatWasCommittedBeforeIt(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		for _, requests := range [][]string{
			{"UNLISTEN news"}, {"UNLISTEN *"}, {"DISCARD ALL"}, {"BEGIN", "UNLISTEN news", "COMMIT"},
			{"SELECT run('UNLISTEN news')"}, {"SELECT 1", "UNLISTEN news"}, {"SELECT 2", "UNLISTEN news"},
		} {
			c := s.proxied.Dial(t)
			c.MustQuery(t, "LISTEN news")
			var shared atomic.Pointer[faultlink.Link]
			spoken := make(chan struct{})
			release := sync.OnceFunc(func() { close(spoken) })
			t.Cleanup(release)
			r.SetRule(func(m faultlink.Message) faultlink.Action {
				if m.Is(faultlink.ToClient, 'A') && shared.CompareAndSwap(nil, m.Link) {
					<-spoken
				} else if m.Dir == faultlink.ToServer && m.Link == shared.Load() {
					release()
				}
				return faultlink.Action{}
			})
			s.behind.Exec(t, "NOTIFY news, 'earlier'")
			harness.Eventually(t, "the notification to be held up", func() bool { return shared.Load() != nil })
			if replies := c.Query(requests[0]); replies.Failed() || !strings.Contains(replies[0], "earlier") {
				t.Fatalf("%q got:\n%v", requests, replies)
			}
			for _, sql := range requests[1:] {
				c.MustQuery(t, sql)
			}
		}
	})
}

func TestUnconvertiblePayloadEndsOnlyItsListener(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		var endings []harness.Transcript
		for _, db := range []harness.Target{s.behind, s.proxied} {
			latin := db.With("client_encoding", "LATIN1")
			chat, bystander := latin.Dial(t), latin.Dial(t)
			chat.MustQuery(t, "LISTEN chat")
			bystander.MustQuery(t, "LISTEN news")
			s.behind.Exec(t, "NOTIFY chat, '5 €'")
			endings = append(endings, harness.Transcript{chat.Next()})
			expectListening(t, s, bystander)
			bystander.Close()
		}
		if direct, proxied := endings[0], endings[1]; direct.Code() != "22P05" || proxied.Code() != "22P05" {
			t.Errorf("direct:\n%v\nproxied:\n%v", direct, proxied)
		}
	})
}

// A database whose encoding is not its clients' is common with drivers that always speak UTF-8.
func TestListenersOfADatabaseInAnotherEncoding(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		for _, encoding := range []string{"LATIN1", "SQL_ASCII"} {
			direct := s.behind.As("postgres", "").With("client_encoding", "UTF8")
			name := direct.Database + strings.ToLower(encoding)
			direct.Exec(t, "CREATE DATABASE "+name+" TEMPLATE template0 LOCALE 'C' ENCODING "+encoding)
			t.Cleanup(func() { s.behind.As("postgres", "").Exec(t, "DROP DATABASE "+name+" WITH (FORCE)") })
			direct.Database = name
			c, notifier := direct.Via(s.proxy.Addr).Dial(t), direct.Dial(t)
			c.MustQuery(t, "LISTEN café")
			const count = 300
			notifier.MustQuery(t, fmt.Sprintf("SELECT pg_notify('café', CASE WHEN n %% 3 = 0 THEN 'e' ELSE 'é' END || n) FROM generate_series(1, %d) n", count))
			want := make([]string, count)
			for i := range want {
				want[i] = fmt.Sprintf(`Channel="café" Payload="%s%d"`, []string{"é", "é", "e"}[i%3], i+1)
			}
			if got := c.Query("UNLISTEN café").Lines("NotificationResponse"); !slices.Equal(got, want) {
				t.Errorf("%s: got %q", encoding, got)
			}
		}
	})
}

// The backend sends all that was committed during a transaction at its end, which a node without a disk must not keep without bound.
func TestListenerIsToldWhenItsOwnBackendSendsTooMany(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		diskless := harness.NewProxy(t, s.behind.URL())
		diskless.Env = []string{"XDG_STATE_HOME=/dev/null"}
		diskless.Start(t)
		diskless.AwaitReady(t)
		c := s.behind.Via(diskless.Addr).Dial(t)
		c.MustQuery(t, "LISTEN first")
		c.MustQuery(t, "BEGIN; LISTEN news; COMMIT; BEGIN; SELECT 2") // an empty block would not keep its backend
		s.behind.Exec(t, "SELECT count(pg_notify('news', lpad(n::text, 7900))) FROM generate_series(1, 4500) n")
		c.MustQuery(t, "COMMIT")
		if replies := (harness.Transcript{c.Next(), c.Next()}); replies.Code() != "53200" || !replies.Broken() {
			t.Fatalf("got:\n%.500v", replies)
		}
	})
}

// The shared backend is held up until another client has seen twice the listener's timeout pass.
func TestStatementTimeoutSparesTheWaitForNotifications(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "LISTEN news")
		c.MustQuery(t, "SET statement_timeout = '1s'")
		rule, stalled := faultlink.Once(func(m faultlink.Message) bool {
			return m.Dir == faultlink.ToServer && m.Link.Application() == "pgcarpool listen"
		}, faultlink.Action{Then: faultlink.Freeze})
		r.SetRule(rule)
		harness.Must(t, c.Send(harness.Query("UNLISTEN news")))
		link := <-stalled
		s.behind.Exec(t, "SELECT pg_sleep(2)")
		link.Resume()
		if replies := c.Receive(); replies.Failed() {
			t.Fatalf("got:\n%v", replies)
		}
	})
}
