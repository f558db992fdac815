package sessions

import (
	"bytes"
	"testing"

	"pgcarpool/internal/testkit/faultlink"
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
