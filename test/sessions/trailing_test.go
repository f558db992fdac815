package sessions

import (
	"bytes"
	"testing"

	"pgcarpool/internal/testkit/faultlink"
)

// cancelEmptyParses has each Parse of no text fail as if a cancel had hit it.
func cancelEmptyParses(r *faultlink.Relay) {
	r.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Is(faultlink.ToServer, 'P') && string(m.Body) == "\x00\x00\x00\x00" {
			m.Body[3] = 1 // a parameter's type that is not there
		} else if at := bytes.Index(m.Body, []byte("08P01")); m.Is(faultlink.ToClient, 'E') && at >= 0 {
			copy(m.Body[at:], canceled)
		}
		return faultlink.Action{}
	})
}

// JDBC's autosave begins a transaction so.
const queryBehindBegin = "P - BEGIN | B | E | Q SAVEPOINT a"

func TestNoCancelFailsAStatementBehindAMixedBegin(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		cancelEmptyParses(r)
		expectEnding(t, c.Do(parseMessages(t, queryBehindBegin+" | P - INSERT INTO keyless VALUES ('a') | B | E | S")), "", "T")
		expectEnding(t, c.Do(parseMessages(t, "P - COMMIT | B | E | S")), "", "I")
		expectValues(t, c, "TABLE keyless", "a")
	})
}
