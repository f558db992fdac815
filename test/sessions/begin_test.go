package sessions

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func expectEnding(t *testing.T, replies harness.Transcript, code, status string) {
	t.Helper()
	if replies.Code() != code || replies[len(replies)-1] != "ReadyForQuery "+status {
		t.Fatalf("want %q and status %s, got:\n%v", code, status, replies)
	}
}

// A transaction that gets no backend has failed, so none of its later statements may run in autocommit.
func TestTransactionWithoutABackendStaysFailed(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "2s"}, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "INSERT INTO keyless VALUES ('known')") // so that it could merge
		holders := fillPool(t, s)
		for _, as := range []func(string) harness.Step{harness.Query, func(sql string) harness.Step { return harness.Extended(sql) }} {
			expectEnding(t, c.Do(as("BEGIN")), "", "T")
			expectEnding(t, c.Do(as("INSERT INTO keyless VALUES ('lost')")), "53300", "E")
			expectEnding(t, c.Do(as("INSERT INTO keyless VALUES ('lost')")), "25P02", "E")
			if replies := c.Do(as("COMMIT")); replies.Lines("CommandComplete")[0] != "ROLLBACK" {
				t.Fatalf("got:\n%v", replies)
			}
		}
		expectEnding(t, c.Query("BEGIN; TABLE t"), "53300", "E")
		expectEnding(t, c.Query("ROLLBACK; BEGIN"), "53300", "E")
		expectEnding(t, c.Do(parseMessages(t, "P - ROLLBACK | B | Dp | E | P - DEALLOCATE ALL | B | Dp | E | S")), "", "I") // as psycopg ends it
		holders[0].MustQuery(t, "COMMIT")
		expectValues(t, c, "TABLE keyless", "known")
	})
}

// The same holds if the server refuses the BEGIN that the client has been answered for, as after a cancel.
func TestRefusedBeginCommitsNothing(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		const insert = "INSERT INTO keyless SELECT 'lost'"
		for _, step := range []harness.Step{harness.Query(insert), harness.Extended(insert), harness.Query(insert + "; COMMIT")} {
			r.SetRule(func(m faultlink.Message) faultlink.Action {
				if at := bytes.Index(m.Body, []byte("BEGIN\x00")); at >= 0 && m.Is(faultlink.ToServer, 'P') {
					m.Body[at] = 'X'
				}
				return faultlink.Action{}
			})
			c.MustQuery(t, "BEGIN")
			expectEnding(t, c.Do(step), "42601", "E")
			expectEnding(t, c.Do(step), "25P02", "E")
			expectEnding(t, c.Query("ROLLBACK"), "", "I")
		}
		expectValues(t, c, "TABLE keyless")
	})
}

func TestBeginTravelsWithItsFirstStatement(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		var answers atomic.Int64
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			if m.Is(faultlink.ToClient, 'Z') && m.Body[0] == 'T' {
				answers.Add(1)
			}
			return faultlink.Action{}
		})
		harness.Eventually(t, "a transaction whose client does not pause", func() bool {
			answers.Store(0)
			for _, sql := range []string{"BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO t (v) VALUES ('a')", "COMMIT"} {
				c.MustQuery(t, sql)
			}
			return answers.Load() == 1
		})
	})
}

func TestBeginAloneStartsATransactionSoon(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.proxied.With("idle_in_transaction_session_timeout", "200").Dial(t)
		c.MustQuery(t, "BEGIN")
		if got := c.Next(); !strings.Contains(got, "25P03") {
			t.Fatalf("got %s", got)
		}
	})
}

// The statements that a backend has no more room for are closed ahead of the next Parse, which may be that of a BEGIN.
func TestFailureAheadOfBeginCommitsNothing(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		const insert = "INSERT INTO keyless SELECT 'lost'"
		acquaint(t, s, insert+" WHERE false")
		var altered atomic.Bool
		for n := 0; !altered.Load(); n++ {
			r.SetRule(nil)
			var step harness.Step
			for i := range 600 { // more than a backend keeps
				step = append(step, harness.Parse(fmt.Sprintf("s%d_%d", n, i), fmt.Sprintf("SELECT %d, %d", n, i)))
			}
			expectEnding(t, c.Do(append(step, harness.Sync())), "", "I")
			c.MustQuery(t, "DEALLOCATE ALL")
			r.SetRule(func(m faultlink.Message) faultlink.Action {
				if m.Is(faultlink.ToServer, 'C') && m.Body[0] == 'S' && !altered.Swap(true) {
					m.Body[0] = 'X'
				}
				return faultlink.Action{}
			})
			c.MustQuery(t, "BEGIN"+strings.Repeat(" ", n%80))
			if c.Query(insert).Failed() {
				expectEnding(t, c.Query(insert), "25P02", "E")
			}
			c.MustQuery(t, "ROLLBACK")
		}
		expectValues(t, c, "TABLE keyless")
	})
}

// A client that has paused after its BEGIN is still read while the pool is full.
func TestPausedBeginDoesNotKeepItsClientWaiting(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		fillPool(t, s)
		c.MustQuery(t, "BEGIN")
		harness.Eventually(t, "the BEGIN to wait for a backend", func() bool { return s.gauge(t, "pgcarpool_backend_waiters", `class="session"`) > 0 })
		expectEnding(t, c.Query("ROLLBACK"), "", "I")
	})
}

func TestNamedPortalOfABeginOutlastsItsSync(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.connect(t, asIs)
		for _, messages := range []string{"P - BEGIN | B -@p | E p | S", "Q SELECT name FROM pg_cursors", "Q SELECT 1 / 0", "E p | S", "Q ROLLBACK"} {
			s.same(t, messages, c.direct.Do(parseMessages(t, messages)), c.proxied.Do(parseMessages(t, messages)))
		}
	})
}
