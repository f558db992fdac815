package sessions

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"pgcarpool/test/harness"
)

// Each listener does something else while notifications arrive, and must get each once, in order.
func TestBusyListenersLoseNothing(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		const count = 1000
		var want []string
		for n := range count {
			want = append(want, fmt.Sprintf(`Channel="news" Payload="%d"`, n))
		}
		var wg sync.WaitGroup
		for _, work := range [][]string{
			{"INSERT INTO keyless VALUES ('a')"},
			{"BEGIN", "SELECT count(*) FROM t", "COMMIT"},
			{"SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"},
			{"LISTEN other", "LISTEN news", "UNLISTEN other", "SELECT 1"},
			{"SELECT count(*) FROM pg_listening_channels()"},
		} {
			c := s.proxied.Dial(t)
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
			notifier.MustQuery(t, fmt.Sprintf("NOTIFY news, '%d'", n))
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
