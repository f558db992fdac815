package sessions

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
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

// psycopg and postgres.js 3 lose count of their replies at an error for a Sync whose results they have.
func TestCancelledSyncGivesNoErrorBehindAllResults(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		cancelEmptyParses(r)
		expectEnding(t, c.Do(parseMessages(t, queryBehindBegin)), "", "T")
		if replies := c.Do(harness.Step{harness.Sync()}); len(replies) != 1 || !replies.Broken() {
			t.Errorf("want only the close, got:\n%v", replies)
		}
	})
}

// A statement of the proxy's own there could be cancelled, time out, or lack a right.
func TestNothingRunsBetweenTheLastStatementAndItsCommit(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		var last atomic.Pointer[faultlink.Link]
		next := make(chan string, 1)
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			switch {
			case m.Is(faultlink.ToServer, 'B') && bytes.Contains(m.Body, []byte("precious")):
				last.Store(m.Link)
			case m.Is(faultlink.ToServer, 'P') && last.CompareAndSwap(m.Link, nil):
				next <- string(bytes.Trim(m.Body, "\x00"))
			case m.Is(faultlink.ToServer, 'S') && last.CompareAndSwap(m.Link, nil):
				next <- "Sync"
			}
			return faultlink.Action{}
		})
		const insert = "P - INSERT INTO keyless SELECT $1 FROM generate_series(1, 1) | B - precious | E | "
		for messages, want := range map[string]string{insert + "S": "Sync", insert + "H | S": "Sync", insert + "P - COMMIT | B | E | S": "COMMIT"} {
			c := s.proxied.With("synchronous_commit", "off").Dial(t)
			if want == "COMMIT" {
				c.MustQuery(t, "BEGIN")
			}
			expectEnding(t, c.Do(parseMessages(t, messages)), "", "I")
			if got := <-next; got != want {
				t.Errorf("%s: the insert was followed by %q", messages, got)
			}
		}
	})
}
