package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
)

// For currval, the node waits for the server between the Parse and the Bind. So the loss is found there, before anything has run.
func TestLossBetweenParseAndBindEndsOnlyASessionThatCountsOnTheStatement(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		for _, name := range []string{"r", "_pg3_0"} {
			c := s.proxied.Dial(t)
			c.MustQuery(t, "SELECT nextval('t_id_seq')")
			request := parseMessages(t, "P "+name+" SELECT currval('t_id_seq') /* doomed */ | B "+name+" | E | S")
			cutReplies(r, "doomed", '1', faultlink.Nothing)
			if replies := c.Do(request); name == "r" {
				expectEnding(t, replies, "08001", "I")
				expectEnding(t, c.Do(request), "", "I")
			} else {
				expectFatal(t, replies, "08006")
			}
		}
	})
}
