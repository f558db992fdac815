package sessions

import (
	"bytes"
	"testing"

	"pgcarpool/internal/testkit/faultlink"
	"pgcarpool/internal/testkit/localpg"
	"pgcarpool/test/harness"
)

// The node looks for each custom setting that any client has read. A library may hide one, and refuse that look.
func TestSettingThatCannotBeLookedForPinsNobody(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		s.proxied.Exec(t, "SELECT current_setting('library.hidden', true)")
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			if m.Is(faultlink.ToServer, 'Q') && bytes.Contains(m.Body, []byte("library.hidden")) {
				overwrite(m, "SET library = 1")
			}
			return faultlink.Action{}
		})
		c := s.proxied.Dial(t)
		c.MustQuery(t, "SELECT run('SET app.secret = kept')")
		s.awaitPins(t, 0)
		expectValues(t, c, "SHOW app.secret", "kept")
	})
}

// The proxy cannot tell this query from a command that makes a setting.
func TestDynamicSQLWithoutAPinLeavesSettingsReadable(t *testing.T) {
	eachQuietStage(t, fewBackends, func(t *testing.T, s *stage) {
		s.behind.Exec(t, "CREATE TABLE report AS SELECT 'SELECT 2' AS command")
		s.proxied.Dial(t).MustQuery(t, "SELECT pg_advisory_lock(1)") // so that no pin is spare
		c := s.proxied.Dial(t)
		c.MustQuery(t, "SELECT run(command) FROM report")
		expectValues(t, c, "SELECT coalesce(current_setting('app.novel', true), '')", "")
		expectValues(t, c, "SELECT 2", "2")
	})
}

func TestSparePinsLeaveRoomUnderALimit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		args []string
		sql  string
	}{
		"max-role-backends":     {args: []string{"--max-role-backends", "4"}},
		"max-database-backends": {args: []string{"--max-database-backends", "4"}},
		"the role's":            {sql: "ALTER ROLE app CONNECTION LIMIT 4"},
		"the database's":        {sql: "DO $$BEGIN EXECUTE format('ALTER DATABASE %I CONNECTION LIMIT 4', current_database()); END$$"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
				pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "off"}})
				s := quietStage(t, pg, append(c.args, "--max-backends", "40")...)
				s.behind.Exec(t, "CREATE TABLE report AS SELECT 'SELECT 2' AS command")
				s.behind.As(pg.Admin().User, "").Exec(t, c.sql)
				for range 6 {
					s.proxied.Dial(t).MustQuery(t, "SELECT run(command) FROM report")
				}
				s.awaitPins(t, 1)
				s.proxied.Dial(t).MustQuery(t, "SELECT pg_advisory_lock(1)")
			})
		})
	}
}

func TestValueThatMentionsASeedTakesOnlyASparePin(t *testing.T) {
	eachQuietStage(t, []string{"--max-backends", "40", "--max-role-backends", "4"}, func(t *testing.T, s *stage) {
		s.behind.Exec(t, "CREATE FUNCTION store(body text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT $1' USING body; END$$")
		for range 6 {
			s.proxied.Dial(t).MustQuery(t, "SELECT store('Call setseed(0.5) first.')")
		}
		s.awaitPins(t, 1)
		s.proxied.Dial(t).MustQuery(t, "SELECT pg_advisory_lock(1)")
	})
}
