// Package access tests logins, TLS, the way to the primary and the budget of
// backends, through the real binary.
package access

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// passwordRules ask every role but the superuser for a password.
var passwordRules = []string{
	"host all postgres 127.0.0.1/32 trust",
	"host all legacy 127.0.0.1/32 md5",
	"host all plain 127.0.0.1/32 password",
	"host all banned 127.0.0.1/32 reject",
	"host all all 127.0.0.1/32 scram-sha-256",
}

// site is a server of the test's own, with a table that all may write and the role app.
type site struct {
	*harness.Postgres
	admin, app harness.Target
}

func newSite(t testing.TB, options localpg.Options, setup ...string) site {
	t.Helper()
	// A worker would wait for the tests' locks, and commit what a promoted standby lacks.
	settings := map[string]string{"autovacuum": "off"}
	maps.Copy(settings, options.Settings)
	options.Settings = settings
	pg := harness.StartPostgres(t, options)
	harness.Must(t, pg.Exec(t.Context(), `
		CREATE ROLE app LOGIN PASSWORD 'first';
		CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int, author name DEFAULT current_user);
		GRANT SELECT, INSERT ON t TO PUBLIC`))
	for _, sql := range setup {
		harness.Must(t, pg.Exec(t.Context(), sql))
	}
	return site{pg, pg.Admin(), pg.Admin().As("app", "first")}
}

// eachSite runs a test on each version, with passwordRules.
func eachSite(t *testing.T, test func(*testing.T, site)) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		test(t, newSite(t, localpg.Options{Install: install, HBA: passwordRules}))
	})
}

// oneSite returns a site of the newest version, with passwordRules.
func oneSite(t *testing.T, setup ...string) site {
	t.Parallel()
	return newSite(t, localpg.Options{HBA: passwordRules}, setup...)
}

func (s site) exec(t testing.TB, sql string) {
	t.Helper()
	harness.Must(t, s.Exec(t.Context(), sql))
}

const insert = "INSERT INTO t (n) VALUES (1) RETURNING author"

func connect(url string) (*pgconn.PgConn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), harness.Patience)
	defer cancel()
	return pgconn.Connect(ctx, url)
}

// try logs in and out, and returns "ok" or the error in short.
func try(target harness.Target) string {
	conn, err := connect(target.URL())
	if err == nil {
		err = conn.Close(context.Background())
	}
	return summary(err)
}

func summary(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return fmt.Sprint(e.Code, " ", e.Severity, " ", e.Message)
	} else if err != nil {
		return err.Error()
	}
	return "ok"
}

func expect[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// expectLogin checks the start of what try returns.
func expectLogin(t testing.TB, what string, target harness.Target, want string) {
	t.Helper()
	got := try(target)
	if len(got) < len(want) || got[:len(want)] != want {
		t.Errorf("%s: got %s, want %s", what, got, want)
	}
}

// value returns a query's one row, or else all of the replies.
func value(c *harness.Client, sql string) string {
	replies := c.Query(sql)
	if rows := replies.Rows(); len(rows) == 1 && !replies.Failed() {
		return rows[0]
	}
	return replies.String()
}

// loginCache is the --login-cache of tests that wait for it to pass.
const loginCache = 500 * time.Millisecond

func quickCache() []string { return []string{"--login-cache", loginCache.String()} }

func writeFile(t testing.TB, path, content string) string {
	t.Helper()
	if !filepath.IsAbs(path) {
		path = filepath.Join(t.TempDir(), path)
	}
	harness.Must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// crowd has clients repeat a step on their own goroutines.
type crowd struct {
	steps   []atomic.Int64
	stopped atomic.Bool
	running sync.WaitGroup
}

// startCrowd runs step for each client until it returns false or the crowd stops.
func startCrowd(t testing.TB, clients []*harness.Client, step func(i int, c *harness.Client) bool) *crowd {
	c := &crowd{steps: make([]atomic.Int64, len(clients))}
	for i, client := range clients {
		c.running.Go(func() {
			for !c.stopped.Load() && step(i, client) {
				c.steps[i].Add(1)
			}
		})
	}
	t.Cleanup(c.stop)
	return c
}

// advance waits until every client has made n more steps.
func (c *crowd) advance(t testing.TB, n int64) {
	t.Helper()
	goals := make([]int64, len(c.steps))
	for i := range goals {
		goals[i] = c.steps[i].Load() + n
	}
	harness.Eventually(t, "every client to make progress", func() bool {
		for i, goal := range goals {
			if c.steps[i].Load() < goal {
				return t.Failed()
			}
		}
		return true
	})
}

func (c *crowd) stop() {
	c.stopped.Store(true)
	c.running.Wait()
}

// work is a step that needs a flush backend and a session backend, and checks whose they were.
func work(t testing.TB, userOf func(i int) string) func(int, *harness.Client) bool {
	return func(i int, c *harness.Client) bool {
		for _, sql := range []string{insert, "SELECT current_user FROM pg_sleep(0.002)"} {
			if got := value(c, sql); got != userOf(i) {
				t.Errorf("client %d of %s: %s: %s", i, userOf(i), sql, got)
				return false
			}
		}
		return true
	}
}

func asApp(int) string { return "app" }

func dialMany(t testing.TB, target harness.Target, n int) []*harness.Client {
	t.Helper()
	clients := make([]*harness.Client, n)
	for i := range clients {
		clients[i] = target.Dial(t)
	}
	return clients
}
