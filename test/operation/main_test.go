// Package operation tests what an operator does with the real binary.
package operation

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	createEvents  = "CREATE TABLE events (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n bigint CHECK (n >= 0))"
	insertEvent   = "INSERT INTO events (n) VALUES (1) RETURNING id"
	createAudited = `CREATE TABLE audited (n int);
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM now(); RETURN NEW; END';
		CREATE TRIGGER audit_trail BEFORE INSERT ON audited FOR EACH ROW EXECUTE FUNCTION keep()`
)

// site is a node in front of a database that has the tables above.
type site struct {
	*harness.Proxy
	direct, proxied, console harness.Target
}

func newSite(t *testing.T, args ...string) site {
	t.Helper()
	return siteOn(t, harness.Newest(t), args...)
}

func siteOn(t *testing.T, pg *harness.Postgres, args ...string) site {
	t.Helper()
	return siteOf(t, pg, harness.StartProxy(t, pg.URL, args...))
}

func siteOf(t *testing.T, pg *harness.Postgres, proxy *harness.Proxy) site {
	t.Helper()
	s := site{Proxy: proxy, direct: pg.NewDatabase(t, createEvents, createAudited)}
	s.proxied = s.direct.Via(s.Addr)
	s.console = s.proxied
	s.console.Database = "pgcarpool"
	return s
}

// merges inserts a row, and reports whether a flush stored it.
func (s site) merges(t *testing.T) bool {
	t.Helper()
	return s.Merges(t, func() { s.proxied.Exec(t, insertEvent) })
}

// awaitSleep waits until a client's pg_sleep runs on the server.
func (s site) awaitSleep(t *testing.T) {
	t.Helper()
	harness.Eventually(t, "the statement to run", func() bool {
		return s.direct.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'") == "1"
	})
}

// pgcarpool runs a command to its end.
func pgcarpool(t *testing.T, args ...string) (output string, status int) {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), harness.Binary(t), args...).CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return string(out), exit.ExitCode()
	}
	harness.Must(t, err)
	return string(out), 0
}

func wantRun(t *testing.T, args []string, status int, mentions ...string) {
	t.Helper()
	out, got := pgcarpool(t, args...)
	if got != status {
		t.Errorf("%q: exit status %d, want %d:\n%s", args, got, status, out)
	}
	wantMentions(t, out, mentions...)
}

func wantMentions(t *testing.T, text string, mentions ...string) {
	t.Helper()
	for _, mention := range mentions {
		if !strings.Contains(text, mention) {
			t.Errorf("%q is missing from:\n%s", mention, text)
		}
	}
}

func wantRefusal(t *testing.T, target harness.Target, code string) {
	t.Helper()
	conn, err := pgconn.Connect(t.Context(), target.URL())
	if err == nil {
		conn.Close(t.Context())
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != code {
		t.Errorf("login as %s to %s: got %v, want error %s", target.User, target.Database, err, code)
	}
}

func tempFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	writeFile(t, path, content)
	return path
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	harness.Must(t, os.WriteFile(path, []byte(content), 0o600))
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	harness.Must(t, err)
	return string(content)
}
