package sessions

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// For each message of each request there is a client that has sent all up to there when the cause comes. It then sends the rest.
func TestEachEndingAtEachMessageIsTrue(t *testing.T) {
	const (
		store = "INSERT INTO keyless SELECT 'NAME'"
		merge = "INSERT INTO keyless VALUES ('NAME')"
		wait  = "SELECT pg_advisory_xact_lock_shared(7)"
	)
	requests := []string{
		"Q " + merge,
		"P - " + merge + " | B | E | S",
		"P - " + store + " | B | E | H | S",
		"Q " + store + "; " + wait,
		"Q BEGIN | Q " + store + " | Q COMMIT AND CHAIN | Q " + wait + "; COMMIT",
		"P - CALL paid('NAME') | B | E | S",
		"Q SELECT pg_advisory_lock_shared(1) | Q CALL paid('NAME')",
		"Q BEGIN | P - " + store + " | B | E | P - COMMIT | B | E | S",
		`Q COPY keyless FROM STDIN | d NAME\n | c`,
	}
	causes := map[string]func(*testing.T, *stage, *harness.Client, []*harness.Client){
		"drain": func(t *testing.T, s *stage, _ *harness.Client, _ []*harness.Client) {
			s.proxy.Signal(t, syscall.SIGTERM)
			s.proxy.AwaitLog(t, "draining")
		},
		"cut drain": func(t *testing.T, s *stage, _ *harness.Client, _ []*harness.Client) {
			s.proxy.Signal(t, syscall.SIGTERM)
			s.proxy.AwaitLog(t, "draining")
			s.proxy.Signal(t, syscall.SIGTERM)
			s.proxy.AwaitLog(t, "cut short")
		},
		"kill": func(_ *testing.T, _ *stage, console *harness.Client, clients []*harness.Client) {
			for _, c := range clients {
				console.Query(fmt.Sprint("KILL ", c.PID)) // a slow machine may have ended it already
			}
		},
		"pause and refusal": func(_ *testing.T, _ *stage, console *harness.Client, _ []*harness.Client) { console.Query("PAUSE") },
		"loss": func(t *testing.T, s *stage, _ *harness.Client, _ []*harness.Client) {
			s.behind.As("postgres", "").Exec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND usename = 'app'")
		},
	}
	t.Parallel()
	for title, cause := range causes {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				config := filepath.Join(t.TempDir(), "node.toml")
				harness.Must(t, os.WriteFile(config, []byte(`backend-wait = "10m"`), 0o600))
				s := quietStage(t, pg, "--max-backends", "60", "--config", config, "--park-timeout", "3s", "--pause-timeout", "1s")
				s.behind.Exec(t, "CREATE PROCEDURE paid(v text) LANGUAGE plpgsql AS 'BEGIN INSERT INTO keyless VALUES (v); COMMIT; PERFORM pg_advisory_xact_lock_shared(7); END'")
				watcher, console := s.behind.As("postgres", "").Dial(t), s.console(t)
				watcher.MustQuery(t, "SELECT pg_advisory_lock(7)")
				var clients []*harness.Client
				var sent, rests []harness.Step
				for _, request := range requests {
					for n := range strings.Count(request, " | ") + 2 {
						step, c := parseMessages(t, strings.ReplaceAll(request, "NAME", fmt.Sprint(len(clients)))), s.proxied.Dial(t)
						clients, sent, rests = append(clients, c), append(sent, step[:n]), append(rests, step[n:])
					}
				}
				s.proxied.Dial(t).MustQuery(t, "BEGIN") // so that a drain lasts
				harness.Must(t, os.WriteFile(config, []byte(`backend-wait = "3s"`), 0o600))
				console.MustQuery(t, "RELOAD") // only now, since that also bounds a login
				for i, c := range clients {
					harness.Must(t, c.Send(sent[i]))
				}
				harness.Eventually(t, "all to have their backends", func() bool { return s.gauge(t, "pgcarpool_backend_waiters") == 0 })
				cause(t, s, console, clients)
				watcher.MustQuery(t, "SELECT pg_advisory_unlock(7)")
				replies := make([]harness.Transcript, len(clients))
				eachClient(t, clients, func(i int, c *harness.Client) error {
					_ = c.Send(rests[i]) // the replies show a close
					replies[i] = c.Receive()
					c.Close()
					return nil
				})
				stored := watcher.MustQuery(t, "LOCK keyless; TABLE keyless")
				for i := range clients {
					if fault := judgeEnding(replies[i], countOf(stored, fmt.Sprint(i))); fault != "" {
						t.Errorf("%s, between %v and %v:\n%v", fault, sent[i], rests[i], replies[i])
					}
				}
			})
		})
	}
}

func countOf(values []string, value string) int {
	return len(slices.DeleteFunc(slices.Clone(values), func(v string) bool { return v != value }))
}

// judgeEnding returns what is wrong with the replies to requests that store one row.
func judgeEnding(replies harness.Transcript, rows int) string {
	unfailed, _, _ := strings.Cut(replies.String(), "ErrorResponse")
	confirmed := !replies.Failed() || strings.Contains(unfailed, "CommandComplete COMMIT") || strings.Contains(replies.String(), "CommandComplete CALL\nReadyForQuery")
	switch code := replies.Code(); {
	case strings.Contains(replies.String(), "i/o timeout"):
		return "neither ReadyForQuery nor a close came"
	case rows > 1, confirmed && rows == 0:
		return fmt.Sprintf("the row is stored %d times", rows)
	case rows == 1 && !confirmed && code != "" && code != "08007":
		return "a driver would send the stored row again"
	}
	return ""
}
