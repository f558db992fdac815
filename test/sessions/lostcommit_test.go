package sessions

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// doomedInserts returns two inserts, whose Binds have so many formats for their results, and then one more message.
func doomedInserts(formats int, last pgproto3.FrontendMessage) harness.Step {
	bind := &pgproto3.Bind{ResultFormatCodes: make([]int16, formats)}
	return harness.Step{harness.Parse("", "INSERT INTO keyless VALUES ('doomed') LIMIT ALL"), bind, &pgproto3.Execute{}, bind, &pgproto3.Execute{}, last}
}

const libpqFormats = 1

// crashAtCommit has the backend of a doomed statement warn of a crash, and go, in place of its ReadyForQuery. Flushes are spared.
func crashAtCommit(r *faultlink.Relay) {
	warning := wire.Errorf("57P02", "terminating connection").WithSeverity("WARNING").Append(nil)
	warning[0] = wire.MsgNoticeResponse
	var carrier atomic.Pointer[faultlink.Link]
	r.SetRule(func(m faultlink.Message) faultlink.Action {
		if bytes.Contains(m.Body, []byte("doomed")) && !m.Link.IsFlush() {
			carrier.Store(m.Link)
		} else if m.Link == carrier.Load() && m.Is(faultlink.ToClient, wire.MsgReadyForQuery) {
			return faultlink.Action{Ahead: string(warning), Send: faultlink.Nothing, Then: faultlink.Cut}
		}
		return faultlink.Action{}
	})
}

// The warning must not let out the results whose commit was under way.
func TestCrashAtACommitGivesAPipeline08007(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		crashAtCommit(r)
		expectEnding(t, s.proxied.Dial(t).Do(doomedInserts(libpqFormats, harness.Sync())), "08007", "I")
	})
}

// This update runs in its session, as a blocked row does.
func TestCrashAtACommitGivesALoneUpdate08007(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		s.behind.Exec(t, "CREATE TABLE tasks AS SELECT 'new' AS state")
		c := s.proxied.Dial(t)
		expectEnding(t, c.Do(parseMessages(t, "P p UPDATE tasks SET state = $1 | S")), "", "I")
		crashAtCommit(r)
		expectEnding(t, c.Do(parseMessages(t, "B p doomed | E | S")), "08007", "I")
	})
}

func TestLossBehindFetchedResultsIsToldWhereADriverCanTakeIt(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		commit := func(formats int) harness.Transcript {
			c := s.proxied.Dial(t)
			cutReplies(r, "doomed", wire.MsgReadyForQuery, faultlink.Nothing)
			if results := c.Do(doomedInserts(formats, harness.Flush())); len(results.Lines("CommandComplete")) != 2 {
				t.Fatalf("got:\n%v", results)
			}
			return c.Do(harness.Step{harness.Sync()})
		}
		expectEnding(t, commit(0), "08007", "I")
		if replies := commit(libpqFormats); len(replies) != 1 || !replies.Broken() {
			t.Errorf("want only a reset, got:\n%v", replies)
		}
	})
}

// 08001 would say that the session goes on.
func TestLossThatRefusesASetEndsTheSessionWith08006(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		cutReplies(r, "doomed", wire.MsgParseComplete, faultlink.Nothing)
		if replies := c.Do(parseMessages(t, "P - SET app.tenant = 'doomed' | H | B | E | S")); replies.Code() != "08006" || !replies.Broken() {
			t.Errorf("got:\n%v", replies)
		}
	})
}
