package sessions

import (
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
)

// asyncpg takes a ReadyForQuery with no error before it for the success of what it has sent since its Flush.
func TestLossAfterAFlushedParseGivesNoReadyForQuery(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "LISTEN news")
		cutReplies(r, "; SELECT pg_catalog.pg_listening_channels()", 'T', faultlink.Nothing)
		replies := c.Do(parseMessages(t, "P - INSERT INTO keyless VALUES ('a'), ('b') LIMIT ALL | Ds | H"), parseMessages(t, "B | E | S"))
		ready := func(line string) bool { return strings.HasPrefix(line, "ReadyForQuery") }
		if replies.Code() != "08006" || slices.ContainsFunc(replies, ready) {
			t.Errorf("got:\n%v", replies)
		}
		if stored := s.behind.Value(t, "SELECT count(*) FROM keyless"); stored != "0" {
			t.Errorf("%s rows are stored", stored)
		}
	})
}
