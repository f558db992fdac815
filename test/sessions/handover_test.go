package sessions

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

var payloadPattern = regexp.MustCompile(`Channel="(old|new)" Payload="(\d+)"`)

// Transactions begin to listen on a channel while numbered notifications pour in on that and on another. Each
// client must get what a direct one gets: from the commit on, every number once and in order.
func TestListenInATransactionRacesWithNotifications(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		var stop atomic.Bool
		var sender, listeners sync.WaitGroup
		notifier := s.behind.Dial(t)
		sender.Go(func() {
			for n := 0; !stop.Load(); n += 2 {
				if replies := notifier.Query(fmt.Sprintf("NOTIFY new, '%d'; NOTIFY old, '%d'", n, n+1)); replies.Failed() {
					t.Error(replies)
					return
				}
			}
		})
		for _, db := range []harness.Target{s.behind, s.proxied} {
			for _, listen := range [][]harness.Step{
				{harness.Query("BEGIN; LISTEN new; COMMIT")},
				{harness.Query("BEGIN"), harness.Query("LISTEN new"), harness.Query("COMMIT")},
				{harness.Extended("BEGIN"), harness.Extended("LISTEN new"), harness.Extended("COMMIT")},
			} {
				c := db.Dial(t)
				listeners.Go(func() {
					for range 100 {
						if err := listenOnce(c, listen); err != nil {
							t.Errorf("%v on %s: %v", listen, db.Addr, err)
							return
						}
					}
				})
			}
		}
		listeners.Wait()
		stop.Store(true)
		sender.Wait()
	})
}

// listenOnce checks the notifications around one LISTEN. Odd numbers come on the old channel, even on the new.
func listenOnce(c *harness.Client, listen []harness.Step) error {
	got := append(c.Query("LISTEN old"), c.Do(listen...)...)
	for range 8 {
		got = append(got, c.Next())
	}
	if got.Failed() {
		return fmt.Errorf("got:\n%v", got)
	}
	last, both := -1, false
	for _, line := range got.Lines("NotificationResponse") {
		match := payloadPattern.FindStringSubmatch(line)
		if match == nil {
			return fmt.Errorf("a strange notification: %s", line)
		}
		n, _ := strconv.Atoi(match[2])
		if last >= 0 && n != last+1 && (both || n != last+2) {
			return fmt.Errorf("%d came after %d", n, last)
		}
		last, both = n, both || match[1] == "new"
	}
	if replies := c.Query("UNLISTEN *"); replies.Failed() {
		return fmt.Errorf("got:\n%v", replies)
	}
	return nil
}

// The shared backend may hear of a notification so late that its own LISTEN has been answered, although the client's
// backend passed over it before the client's LISTEN. The relay makes one such, by renaming another channel's.
func TestListenInATransactionGetsNoOlderNotification(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		s.proxied.Dial(t).MustQuery(t, "LISTEN late")
		c, notifier := s.proxied.Dial(t), s.behind.Dial(t)
		var sent atomic.Bool
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			if m.Is(faultlink.ToServer, 'Q') && bytes.Contains(m.Body, []byte(`NOTIFY "pgcarpool_`)) {
				sent.Store(!notifier.Query("NOTIFY late, 'older'").Failed())
			} else if m.Is(faultlink.ToClient, 'A') {
				copy(m.Body, bytes.Replace(m.Body, []byte("late\x00older"), []byte("news\x00older"), 1))
			}
			return faultlink.Action{}
		})
		replies := c.Query("BEGIN; LISTEN news; COMMIT")
		if !sent.Load() || replies.Failed() || len(replies.Lines("NotificationResponse")) > 0 {
			t.Fatalf("got:\n%v", replies)
		}
		expectListening(t, s, c)
	})
}
