package sessions

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	storeRow = "INSERT INTO keyless SELECT 'paid' FROM generate_series(1, 1)" // which never merges
	waitHere = "INSERT INTO t (k) SELECT 1 ON CONFLICT DO NOTHING"
	payOut   = "BEGIN " + storeRow + "; COMMIT; " + waitHere + "; END"

	createPayOut = "CREATE PROCEDURE paid() LANGUAGE plpgsql AS $$" + payOut + "$$"
)

// endable has requests that store a row, and wait for a key ahead of its commit or behind it.
var endable = []struct {
	before, messages string
	certain          bool // a kill during the wait is known to have stored nothing
}{
	{"", "Q WITH paid AS (" + storeRow + ") " + waitHere, true},
	{"", "Q " + storeRow + "; " + waitHere, true},
	{"", "Q BEGIN; " + storeRow + "; " + waitHere + "; COMMIT", true},
	{"", "P - " + storeRow + " | B | E | P - " + waitHere + " | B | E | S", true},
	{"", "Q CALL paid()", false},
	{"", "P - CALL paid() | B | E | S", false},
	{"", "Q DO $$" + payOut + "$$", false},
	{"", "Q " + storeRow + "; COMMIT; " + waitHere, false},
	{"", "P - BEGIN | B | E | P - " + storeRow + " | B | E | P - COMMIT | B | E | P - " + waitHere + " | B | E | S", false},
	{"BEGIN", "Q " + storeRow + "; COMMIT AND CHAIN; " + waitHere, false},
	{"BEGIN", "Q " + storeRow + "; CREATE OR REPLACE VIEW words AS SELECT begin atomic FROM (SELECT 1 AS begin) b; COMMIT; " + waitHere, false},
	{"BEGIN", "Q " + storeRow + "; CREATE OR REPLACE FUNCTION word() RETURNS int BEGIN ATOMIC SELECT 1 AS case; END; COMMIT; " + waitHere, false},
	{"SET client_encoding = SJIS; BEGIN", "Q " + storeRow + "; SELECT E'\x95\x5c'; COMMIT; " + waitHere + " -- '", false},
	{"SELECT pg_advisory_lock_shared(1)", "Q CALL paid()", false},
}

// expectTrueEnding demands that a client whose row is stored was told of its commit, of the doubt, or of nothing.
func expectTrueEnding(t *testing.T, watcher *harness.Client, what string, replies harness.Transcript) {
	t.Helper()
	harness.Eventually(t, "the request to end on the server", func() bool {
		return watcher.MustQuery(t, "SELECT 1 FROM pg_locks WHERE relation = 'keyless'::regclass AND database = (SELECT oid FROM pg_database WHERE datname = current_database())") == nil
	})
	stored := watcher.MustQuery(t, "DELETE FROM keyless RETURNING v") != nil
	if stored && replies.Failed() && replies.Code() != "08007" && !slices.Contains(replies.Lines("CommandComplete"), "COMMIT") {
		t.Errorf("%s: the row is stored, and its client got:\n%v", what, replies)
	}
	if stored && strings.Contains(replies.String(), `Severity="FATAL"`) {
		t.Errorf("%s: the row is stored, and a driver would send it again after:\n%v", what, replies)
	}
}

func TestNoEndingOfAWaitingRequestHidesItsCommit(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.Exec(t, createPayOut)
		watcher, locker, console := s.behind.Dial(t), s.behind.Dial(t), s.console(t)
		locker.MustQuery(t, "BEGIN; "+waitHere)
		waiting := fmt.Sprintf("FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid))", locker.PID)
		for _, cause := range []string{"kill", "terminate"} {
			for _, request := range endable {
				c := s.proxied.Dial(t)
				c.MustQuery(t, request.before)
				harness.Must(t, c.Send(parseMessages(t, request.messages)))
				harness.Eventually(t, "the request to wait", func() bool { return watcher.MustQuery(t, "SELECT 1 "+waiting) != nil })
				if cause == "kill" {
					console.MustQuery(t, fmt.Sprint("KILL ", c.PID))
				} else {
					watcher.MustQuery(t, "SELECT pg_terminate_backend(pid) "+waiting)
				}
				replies, what := c.Receive(), cause+" of "+request.messages
				if c.Close(); !replies.Failed() || cause == "kill" && request.certain && replies.Code() != "57P01" {
					t.Errorf("%s:\n%v", what, replies)
				}
				harness.Eventually(t, "the wait to end", func() bool { return watcher.MustQuery(t, "SELECT 1 "+waiting) == nil })
				expectTrueEnding(t, watcher, what, replies)
			}
		}
	})
}

func TestNoLossAtAnyTagHidesACommit(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		s.behind.Exec(t, createPayOut)
		watcher := s.behind.Dial(t)
		for _, request := range endable {
			for place, cut := int32(1), true; cut; place++ {
				c := s.proxied.Dial(t)
				c.MustQuery(t, request.before)
				var carrier atomic.Pointer[faultlink.Link]
				var tags atomic.Int32
				r.SetRule(func(m faultlink.Message) faultlink.Action {
					if (m.Is(faultlink.ToServer, 'Q') || m.Is(faultlink.ToServer, 'P')) && bytes.Contains(m.Body, []byte("paid")) {
						carrier.CompareAndSwap(nil, m.Link)
					}
					if m.Link == carrier.Load() && m.Is(faultlink.ToClient, 'C') && tags.Add(1) == place {
						return faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut}
					}
					return faultlink.Action{}
				})
				replies := c.Do(parseMessages(t, request.messages))
				cut = replies.Failed() || replies.Broken()
				r.SetRule(func(faultlink.Message) faultlink.Action { return faultlink.Action{} })
				if c.Close(); cut && tags.Load() < place || !cut && place == 1 {
					t.Fatalf("%s, with a loss at tag %d of %d:\n%v", request.messages, place, tags.Load(), replies)
				}
				expectTrueEnding(t, watcher, fmt.Sprintf("a loss at tag %d of %s", place, request.messages), replies)
			}
		}
	})
}

// The server keeps the tag of such a COMMIT back until a Sync or a Flush.
func TestKillInsideAPipelineHidesNoCommit(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c, watcher := s.proxied.Dial(t), s.behind.Dial(t)
		harness.Must(t, c.Send(parseMessages(t, "P - BEGIN | B | E | P - "+storeRow+" | B | E | P - COMMIT | B | E")))
		harness.Eventually(t, "the commit", func() bool { return watcher.MustQuery(t, "TABLE keyless") != nil })
		s.console(t).MustQuery(t, fmt.Sprint("KILL ", c.PID))
		replies := harness.Transcript{c.Next()}
		for !replies.Failed() && !replies.Broken() {
			replies = append(replies, c.Next())
		}
		expectTrueEnding(t, watcher, "a kill", replies)
	})
}

func TestLogQuotesNoValue(t *testing.T) {
	eachQuietStage(t, []string{"--log-level", "debug"}, func(t *testing.T, s *stage) {
		const card = "4111-1111"
		for _, sql := range []string{
			"INSERT INTO t (k) VALUES ('" + card + "')",
			"INSERT INTO keyless SELECT pg_database_size('" + card + "')",
			"DO $$BEGIN RAISE '" + card + "' USING ERRCODE = '57P01'; END$$",
		} {
			for _, before := range []string{"", "BEGIN"} {
				for _, step := range []harness.Step{harness.Query(sql), harness.Extended(sql)} {
					c := s.proxied.With("exit_on_error", "on").Dial(t)
					if c.MustQuery(t, before); !c.Do(step).Failed() {
						t.Errorf("%v did not fail", step)
					}
				}
			}
		}
		s.console(t).MustQuery(t, "RELOAD")
		if s.proxy.AwaitLog(t, "reloaded"); strings.Contains(s.proxy.Log(t), card) {
			t.Error("the log quotes the value")
		}
	})
}

// A server never refuses a BEGIN, nor the ROLLBACK of what has failed.
func TestRequestThatIsCancelledInAPauseLeavesItsSessionUsable(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		console := s.console(t)
		for _, before := range []string{"", "SELECT pg_advisory_lock_shared(1)"} {
			for _, begin := range []string{"", "Q BEGIN", "P - BEGIN | B | Dp | E | S"} {
				for _, messages := range []string{"Q " + storeRow, "P - " + storeRow + " | B | E | P - SELECT run('') | B | E | S | H", `Q COPY keyless FROM STDIN | d a\n | f bad`} {
					c := s.proxied.Dial(t)
					c.MustQuery(t, before)
					console.MustQuery(t, "PAUSE")
					status := "I"
					if begin != "" {
						status = "E"
						expectEnding(t, c.Do(parseMessages(t, begin)), "", "T")
					}
					harness.Must(t, c.Send(parseMessages(t, messages)))
					if expectEnding(t, cancelUntilAnswered(t, c, s.proxy.Addr), canceled, status); begin != "" {
						expectEnding(t, c.Do(harness.Extended("ROLLBACK")), "", "I")
					}
					console.MustQuery(t, "RESUME")
					expectValues(t, c, "TABLE keyless")
					c.Close()
				}
			}
		}
	})
}

func TestChainedBlockKeepsItsModesWithoutItsBackend(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, _ *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
		c.MustQuery(t, "TABLE keyless")
		c.MustQuery(t, "COMMIT AND CHAIN")
		const inBlock = "FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction'"
		harness.Eventually(t, "a backend to have the block", func() bool { return s.behind.Value(t, "SELECT count(*) "+inBlock) == "1" })
		s.console(t).MustQuery(t, "PAUSE")
		s.behind.Exec(t, "SELECT pg_terminate_backend(pid) "+inBlock)
		s.proxy.AwaitLog(t, "lost a backend")
		s.console(t).MustQuery(t, "RESUME")
		expectValues(t, c, "SHOW transaction_isolation; SHOW transaction_read_only", "repeatable read", "on")
	})
}

func TestChainedBlockOutlivesACancelOfTheQueryBehindIt(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
		for _, chain := range []string{"COMMIT AND CHAIN", "ROLLBACK AND CHAIN", "SELECT 2; COMMIT; " + begin} {
			c := s.proxied.Dial(t)
			c.MustQuery(t, begin+"; TABLE keyless")
			cancelled := replaceQuery(r, "^SHOW transaction_isolation; ", cancelledQuery)
			if expectEnding(t, c.Query(chain), "", "T"); !cancelled() {
				t.Fatal("nothing was cancelled")
			}
			expectValues(t, c, "SHOW transaction_read_only; SHOW transaction_isolation", "on", "repeatable read")
		}
	})
}
