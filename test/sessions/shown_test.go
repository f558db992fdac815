package sessions

import (
	"bytes"
	"testing"

	"pgcarpool/internal/testkit/faultlink"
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

func TestSettingThatMayBeLostIsNotRead(t *testing.T) {
	eachQuietStage(t, fewBackends, func(t *testing.T, s *stage) {
		s.behind.Exec(t, "CREATE TABLE profile AS SELECT $$SET app.novel = 'acme'$$ AS command")
		s.proxied.Dial(t).MustQuery(t, "SELECT pg_advisory_lock(1)") // so that no pin is spare
		load := func() *harness.Client {
			c := s.proxied.Dial(t)
			c.MustQuery(t, "SELECT run(command) FROM profile")
			return c
		}
		simple, extended, reset := load(), load(), load()
		expectValues(t, simple, "SELECT set_config('app.own', 'a', true), current_setting('app.own')", "a|a")

		expectEnding(t, simple.Query("SHOW app.novel"), "55000", "I")
		extended.MustQuery(t, "BEGIN")
		expectEnding(t, extended.Do(harness.Extended("SELECT current_setting('app.novel', true)")), "55000", "E")
		extended.MustQuery(t, "ROLLBACK")
		for _, c := range []*harness.Client{simple, extended} {
			if replies := c.Query("SELECT 2"); !replies.Broken() {
				t.Errorf("the session goes on:\n%v", replies)
			}
		}

		reset.MustQuery(t, "DISCARD ALL")
		expectValues(t, reset, "SELECT coalesce(current_setting('app.novel', true), '')", "")
		expectValues(t, load(), "SHOW app.novel", "acme")
	})
}
