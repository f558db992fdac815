package sessions

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
)

const createForget = "CREATE FUNCTION forget() RETURNS void LANGUAGE plpgsql AS $$ BEGIN DEALLOCATE dropped; END $$"

// cancelQueries fails every Query that begins with a text.
func cancelQueries(r *faultlink.Relay, prefix string) {
	r.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Is(faultlink.ToServer, 'Q') && bytes.HasPrefix(m.Body, []byte(prefix)) {
			overwrite(m, cancelledQuery)
		}
		return faultlink.Action{}
	})
}

func TestFailingProbeLeavesNoOldValue(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		s.behind.Exec(t, createForget)
		c := s.proxied.Dial(t)
		c.MustQuery(t, "SELECT nextval('spare'); PREPARE dropped AS SELECT 2")
		cancelQueries(r, "SELECT name FROM pg_catalog.pg_prepared_statement")
		c.MustQuery(t, "SELECT forget(), nextval('spare')")
		s.awaitPins(t, 1)
		expectValues(t, c, "SELECT lastval()", "101")
	})
}

// The server fails this Describe before it has told the types.
func TestFailedDescribeLosesNoDeclaredType(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		var spent atomic.Bool
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			if m.Is(faultlink.ToServer, 'D') && string(m.Body) == "Styped\x00" && !spent.Swap(true) {
				m.Body[0] = '?'
			}
			return faultlink.Action{}
		})
		c := s.proxied.Dial(t)
		c.MustQuery(t, "PREPARE typed (numeric) AS SELECT $1 / 2")
		expectValues(t, c, "EXECUTE typed (1)", "0.50000000000000000000")
		if !spent.Load() {
			t.Fatal("no Describe has failed")
		}
	})
}
