package sessions

import (
	"bytes"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
)

// The Bind waits for the description of its statement's new copy, so it is never sent.
func TestLossBetweenANamedParseAndABindKeepsTheSessionAndTheStatement(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		client := s.proxied.Dial(t)
		expectEnding(t, client.Do(parseMessages(t, "P old SELECT 1 AS awaited | S")), "", "I")
		rule, _ := faultlink.Once(func(m faultlink.Message) bool {
			return m.Is(faultlink.ToClient, 'T') && bytes.HasPrefix(m.Body[2:], []byte("awaited"))
		}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut})
		r.SetRule(rule)
		expectEnding(t, client.Do(parseMessages(t, "P p SELECT 2 | H"), parseMessages(t, "B old | E | S")), "08001", "I")
		expectValues(t, client, "EXECUTE p", "2")
	})
}
