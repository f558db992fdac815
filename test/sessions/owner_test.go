package sessions

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	commandTable = "CREATE TABLE report AS SELECT 'SET app.novel = mine' AS command"
	runCommand   = "SELECT run(command) FROM report"
)

// Owners are refused before they run, and told why. They never take the backends that others need.
func TestOwnersAreCappedAndNamed(t *testing.T) {
	eachQuietStage(t, []string{"--max-backends", "40", "--max-role-backends", "4", "--backend-wait", "2s"}, func(t *testing.T, s *stage) {
		s.behind.Exec(t, commandTable)
		var owners []*harness.Client
		for range 3 {
			c := s.proxied.Dial(t)
			c.MustQuery(t, runCommand)
			owners = append(owners, c)
		}
		late := s.proxied.Dial(t)
		for _, first := range []string{"", "BEGIN; TABLE keyless"} {
			late.MustQuery(t, first)
			replies := late.Query(runCommand)
			for _, text := range []string{"53300", "function public.run", "plain-functions", "unproved-code"} {
				if !strings.Contains(replies.String(), text) {
					t.Errorf("the refusal lacks %s:\n%v", text, replies)
				}
			}
			late.MustQuery(t, "ROLLBACK")
			expectValues(t, late, "SELECT current_setting('app.novel', true) IS NULL", "t")
		}
		if n := s.gauge(t, "pgcarpool_session_owners_total", `object="function public.run"`); n != len(owners) {
			t.Errorf("the metric counts %d owners", n)
		}
		s.proxy.AwaitLog(t, "function public.run")
		if pins := s.console(t).Query("SHOW PINS").String(); strings.Count(pins, "function public.run") != len(owners) {
			t.Errorf("the console shows:\n%s", pins)
		}
		for _, c := range owners {
			expectValues(t, c, "SHOW app.novel", "mine")
		}
		owners[0].MustQuery(t, "DISCARD ALL")
		late.MustQuery(t, runCommand)
	})
}

func (s *stage) console(t *testing.T) *harness.Client {
	db := s.proxied.As("postgres", "")
	db.Database = "pgcarpool"
	return db.Dial(t)
}

func TestSettingsForUnprovedCodeReload(t *testing.T) {
	for _, setting := range []string{`unproved-code = "share"`, `plain-functions = ["public.run"]`} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				path := filepath.Join(t.TempDir(), "pgcarpool.toml")
				harness.Must(t, os.WriteFile(path, nil, 0o600))
				s := quietStage(t, pg, "--config", path)
				s.behind.Exec(t, "CREATE TABLE report AS SELECT 'SELECT 2' AS command")
				s.proxied.Dial(t).MustQuery(t, runCommand)
				s.awaitPins(t, 1)
				harness.Must(t, os.WriteFile(path, []byte(setting), 0o600))
				s.proxy.Signal(t, syscall.SIGHUP)
				s.proxy.AwaitLog(t, "reloaded")
				c := s.proxied.Dial(t)
				c.MustQuery(t, runCommand)
				c.MustQuery(t, ";") // answered once the backend is back
				s.awaitPins(t, 1)
			})
		})
	}
}

func TestHarmlessTextsMakeNoOwner(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.Exec(t, "CREATE FUNCTION store(body text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT $1' USING body; END$$")
		c := s.proxied.Dial(t)
		c.MustQuery(t, "SELECT store('Call setseed(0.5) first.')")
		for _, step := range []harness.Step{harness.Query("SELEC 1"), harness.Extended("SELEC 1")} {
			expectEnding(t, c.Do(step), "42601", "I")
		}
		c.MustQuery(t, `BEGIN; SELECT pg_advisory_xact_lock(1); ALTER TABLE keyless ADD n int;
			CREATE FUNCTION installed() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (TABLE keyless); DROP TABLE keyless; END$$; COMMIT`)
		c.MustQuery(t, ";")
		s.awaitPins(t, 0)

		// The function is mended where the proxy cannot see it.
		s.behind.Exec(t, "CREATE FUNCTION mended() RETURNS void LANGUAGE sql AS 'SELECT setseed(0)'")
		c.MustQuery(t, "SELECT mended()")
		c.Close()
		s.behind.Exec(t, "CREATE OR REPLACE FUNCTION mended() RETURNS void LANGUAGE sql AS ''")
		s.proxied.Dial(t).MustQuery(t, "SELECT mended()")
		s.awaitPins(t, 0)
	})
}

func TestSharedUnprovedCodeFindsItsClientsStatements(t *testing.T) {
	eachQuietStage(t, []string{"--unproved-code", "share"}, func(t *testing.T, s *stage) {
		for _, prepare := range []string{"Q PREPARE p AS INSERT INTO keyless VALUES ('p')", "P p INSERT INTO keyless VALUES ('p') | S"} {
			c := s.proxied.Dial(t)
			expectEnding(t, c.Do(parseMessages(t, prepare)), "", "I")
			c.MustQuery(t, "SELECT run(reverse('p etucexe'))")
			expectValues(t, c, "DELETE FROM keyless RETURNING v", "p")
			c.MustQuery(t, "SELECT run(reverse('p etacollaed'))")
			expectEnding(t, c.Query("EXECUTE p"), "26000", "I")
		}
		s.awaitPins(t, 0)
	})
}
