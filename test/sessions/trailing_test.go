package sessions

import (
	"bytes"
	"strings"
	"testing"

	"pgcarpool/internal/testkit/faultlink"
	"pgcarpool/test/harness"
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

// cancelRaises has each statement that raises a commit's level fail as if a cancel had hit it.
func cancelRaises(r *faultlink.Relay) {
	r.SetRule(func(m faultlink.Message) faultlink.Action {
		if at := bytes.Index(m.Body, []byte("SELECT CASE WHEN pg_catalog.pg_current_xact_id_if_assigned")); m.Is(faultlink.ToServer, 'P') && at >= 0 {
			overwrite(faultlink.Message{Body: m.Body[at : len(m.Body)-2]}, cancelledQuery)
		}
		return faultlink.Action{}
	})
}

// psycopg and postgres.js 3 lose count of their replies at an error for a Sync whose results they have.
func TestCancelledSyncGivesNoErrorBehindAllResults(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		const insert = "P - INSERT INTO keyless SELECT 'a' | B | E"
		expectClose := func(c *harness.Client) {
			t.Helper()
			if replies := c.Do(harness.Step{harness.Sync()}); len(replies) != 1 || !replies.Broken() {
				t.Errorf("want only the close, got:\n%v", replies)
			}
		}
		fetched := func() *harness.Client {
			c := s.proxied.Dial(t)
			harness.Must(t, c.Send(parseMessages(t, insert+" | H")))
			for _, want := range []string{"ParseComplete", "BindComplete", "CommandComplete"} {
				if got := c.Next(); !strings.HasPrefix(got, want) {
					t.Fatalf("want %s, got %s", want, got)
				}
			}
			return c
		}
		cancelRaises(r)
		expectClose(fetched())
		c := fetched()
		expectEnding(t, c.Do(parseMessages(t, insert+" | S")), canceled, "I") // this client still waits for a result

		cancelEmptyParses(r)
		expectEnding(t, c.Do(parseMessages(t, queryBehindBegin)), "", "T")
		expectClose(c)
		expectValues(t, s.proxied.Dial(t), "TABLE keyless")
	})
}

func TestCancelledSyncDeniesNoCommitAheadOfIt(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		cancelRaises(r)
		expectEnding(t, s.proxied.Dial(t).Do(parseMessages(t, "P - INSERT INTO keyless SELECT 'a' | B | E | P - COMMIT | B | E | S")), "08007", "I")
	})
}
