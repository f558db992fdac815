package sessions

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Clients share backends, and each tells its own notifications from the others' by the process ID that it was told.
func TestClientKnowsItsOwnNotificationsByProcessID(t *testing.T) {
	t.Parallel()
	t.Run("pinned", func(t *testing.T) { knowOwnNotifications(t, "--max-backends=16") })
	t.Run("vouched", func(t *testing.T) { knowOwnNotifications(t, "--max-backends=10", "--plain-functions=pg_backend_pid") })
}

func knowOwnNotifications(t *testing.T, args ...string) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := quietStage(t, pg, args...)
		const rounds = 20
		plays := [][]string{
			{"NOTIFY news, '%s'"},
			{"BEGIN", "SELECT pg_notify('news', '%s')", "SELECT FROM pg_locks WHERE pid = pg_backend_pid() LIMIT 1", "COMMIT"},
			{"LISTEN other; NOTIFY news, '%s'", "UNLISTEN other"},
			{"SELECT pg_advisory_lock_shared(1)", "NOTIFY news, '%s'", "SELECT pg_advisory_unlock_all()"},
			{"NOTIFY news, '%s'; COMMIT; BEGIN", "ROLLBACK"},
			{"NOTIFY news, '%s'; COMMIT; BEGIN; SELECT 2", "ROLLBACK"},
		}
		var clients []*harness.Client
		var payloads []string
		var heard []*int
		for i := range 2 * len(plays) {
			encoding, own := "UTF8", "é"+strconv.Itoa(i)
			if i%3 == 0 {
				encoding, own = "LATIN1", "\xe9"+strconv.Itoa(i)
			}
			c, count := s.proxied.With("client_encoding", encoding).Dial(t), new(int)
			pid := fmt.Sprint(c.PID)
			if i%2 == 1 {
				pid = c.MustQuery(t, "SELECT pg_backend_pid() AS pid")[0]
			}
			c.MustQuery(t, "LISTEN news")
			c.Rewrite = func(m pgproto3.BackendMessage) {
				if n, ok := m.(*pgproto3.NotificationResponse); ok {
					if *count++; (n.Payload == own) != (fmt.Sprint(n.PID) == pid) {
						t.Errorf("client %d has process ID %s, and got %q from %d", i, pid, n.Payload, n.PID)
					}
				}
			}
			clients, payloads, heard = append(clients, c), append(payloads, own), append(heard, count)
		}
		var wg sync.WaitGroup
		for i, c := range clients {
			wg.Go(func() {
				for _, sql := range slices.Repeat(plays[i/2], rounds) {
					if replies := c.Query(strings.Replace(sql, "%s", payloads[i], 1)); replies.Failed() {
						t.Errorf("%s:\n%v", sql, replies)
						return
					}
				}
			})
		}
		wg.Wait()
		for i, c := range clients {
			if c.MustQuery(t, "SELECT 1"); *heard[i] != rounds*len(clients) {
				t.Errorf("client %d got %d notifications", i, *heard[i])
			}
		}
	})
}
