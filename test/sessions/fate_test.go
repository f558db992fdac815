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

// cutReplies cuts the next link that carries a mark to the server, in place of the first reply of a type.
func cutReplies(r *faultlink.Relay, mark string, typ byte, portion faultlink.Portion) <-chan *faultlink.Link {
	var carrier atomic.Pointer[faultlink.Link]
	rule, hit := faultlink.Once(func(m faultlink.Message) bool {
		if m.Dir == faultlink.ToServer && bytes.Contains(m.Body, []byte(mark)) {
			carrier.CompareAndSwap(nil, m.Link)
		}
		return m.Link == carrier.Load() && m.Is(faultlink.ToClient, typ)
	}, faultlink.Action{Send: portion, Then: faultlink.Cut})
	r.SetRule(rule)
	return hit
}

// Only a request that could have committed is uncertain, and only one that leaves a transaction open reports a failed one.
func TestLostRequestIsToldWhatItMayHaveDone(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		const insert = "INSERT INTO keyless SELECT 'doomed'"
		for _, c := range []struct{ before, messages, code, status string }{
			{"", "Q " + insert, "08007", "I"},
			{"", "P - INSERT INTO keyless VALUES ($1) | B - doomed | E | S", "08007", "I"},
			{"", "Q BEGIN; " + insert, "08006", "E"},
			{"", "P - BEGIN | B | E | P - " + insert + " | B | E | S", "08006", "E"},
			{"", "Q BEGIN; " + insert + "; COMMIT", "08007", "I"},
			{"BEGIN; TABLE t", "Q " + insert, "08006", "E"},
			{"BEGIN; TABLE t", "Q COMMIT -- doomed", "08007", "I"},
			{"BEGIN; TABLE t", "Q ROLLBACK -- doomed", "08006", "I"},
			{"BEGIN; TABLE t", "Q ROLLBACK; " + insert, "08007", "I"},
			{"BEGIN; TABLE t", "P - ROLLBACK | B | E | P - " + insert + " | B | E | S", "08007", "I"},
			{"BEGIN; TABLE t", "Q " + insert + "; COMMIT; BEGIN", "08007", "E"},
		} {
			client := s.proxied.Dial(t)
			client.MustQuery(t, c.before)
			cutReplies(r, "doomed", 'C', faultlink.Nothing)
			t.Log(c)
			expectEnding(t, client.Do(parseMessages(t, c.messages)), c.code, c.status)
		}
	})
}

// A driver that took the transaction for ended would report its commit without sending one.
func TestLostTransactionStaysFailedUntilItsRollback(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "BEGIN; TABLE t")
		cutReplies(r, "doomed", 'C', faultlink.Nothing)
		harness.Must(t, c.Send(parseMessages(t, "Q INSERT INTO keyless SELECT 'doomed' | Q DEALLOCATE ALL | Q ROLLBACK")))
		if replies := c.Receive(); !slices.Equal(replies.Lines("ReadyForQuery"), []string{"E", "E", "I"}) {
			t.Errorf("got:\n%v", replies)
		}
	})
}

// aheadOfCurrval is in a question that the proxy asks before a statement that calls currval.
const aheadOfCurrval = "plpgsql_inline_handler"

func TestBackendLostAheadOfARequestCostsOnlyThatRequest(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "CREATE SEQUENCE drawn; SELECT nextval('drawn')")
		for _, messages := range []string{"Q UPDATE keyless SET v = currval('drawn')", "P - DO 'BEGIN PERFORM currval(''drawn''); END' | B | E | S"} {
			cutReplies(r, aheadOfCurrval, 'C', faultlink.Nothing)
			expectEnding(t, c.Do(parseMessages(t, messages)), "08001", "I")
			expectEnding(t, c.Do(parseMessages(t, messages)), "", "I")
		}
	})
}

func TestLossAheadOfAnUnnamedParseDropsTheOldStatement(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "CREATE TABLE brief (); PREPARE q AS SELECT 'doomed' FROM brief")
		expectEnding(t, c.Do(harness.Extended("INSERT INTO keyless SELECT 'a'")), "", "I")
		s.behind.Exec(t, "DROP TABLE brief")
		expectEnding(t, c.Do(parseMessages(t, "P - EXECUTE q | B | S")), "42P01", "I")
		expectEnding(t, c.Do(parseMessages(t, "B | E | S")), "26000", "I")

		expectEnding(t, c.Do(harness.Extended("INSERT INTO keyless SELECT 'a'")), "", "I")
		cutReplies(r, "doomed", 'E', faultlink.Nothing)
		if replies := c.Do(parseMessages(t, "P - EXECUTE q | B | S | B | E | S")); replies.Code() != "08001" ||
			!strings.Contains(replies.String(), `Code="26000"`) || replies.Lines("CommandComplete") != nil {
			t.Errorf("got:\n%v", replies)
		}
		expectValues(t, s.proxied.Dial(t), "TABLE keyless", "a", "a")
	})
}

func TestCancelAheadOfARequestCostsOnlyThatRequest(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		for _, before := range []string{"LISTEN news", "SELECT pg_advisory_lock_shared(1)"} {
			for _, messages := range []string{"Q UPDATE keyless SET v = currval('drawn')", "Q RESET ALL; SELECT currval('drawn')", "P - SELECT currval('drawn') | B | E | S"} {
				c := s.proxied.Dial(t)
				c.MustQuery(t, "CREATE SEQUENCE IF NOT EXISTS drawn; SELECT nextval('drawn')")
				c.MustQuery(t, before)
				held, release := holdMessage(t, r, func(m faultlink.Message) bool {
					return m.Is(faultlink.ToServer, 'Q') && bytes.Contains(m.Body, []byte(aheadOfCurrval))
				})
				harness.Must(t, c.Send(parseMessages(t, messages)))
				harness.Eventually(t, "the proxy's question", held)
				harness.Must(t, c.Cancel(s.proxy.Addr))
				release()
				expectEnding(t, c.Receive(), canceled, "I")
				if strings.HasPrefix(before, "LISTEN") {
					expectListening(t, s, c)
				}
				expectEnding(t, c.Do(harness.Extended("INSERT INTO keyless SELECT 'a'")), "", "I")
				c.Close()
			}
		}
		expectValues(t, s.proxied.Dial(t), "SELECT count(*) FROM keyless", "6")
	})
}

func TestLossBehindAnErrorIsToldToTheNextRequest(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		const failing = "SELECT 'doomed', 1/0"
		for _, step := range []harness.Step{harness.Query(failing), harness.Extended(failing)} {
			c := s.proxied.Dial(t)
			cutReplies(r, "doomed", 'Z', faultlink.Nothing)
			expectEnding(t, c.Do(step), "22012", "I")
			expectEnding(t, c.Query("INSERT INTO keyless VALUES ('a')"), "08006", "I")

			for _, rollback := range []struct{ sql, status string }{{"ROLLBACK", "I"}, {"CLOSE ALL", "E"}} {
				c = s.proxied.Dial(t)
				c.MustQuery(t, "BEGIN; TABLE t")
				cutReplies(r, "doomed", 'Z', faultlink.Nothing)
				expectEnding(t, c.Do(step), "22012", "E")
				expectEnding(t, c.Query(rollback.sql), "", rollback.status)
				expectEnding(t, c.Query("INSERT INTO keyless VALUES ('a')"), "08006", rollback.status)
			}
		}
		expectValues(t, s.proxied.Dial(t), "TABLE keyless")
	})
}

// psycopg counts a transaction before it sends the BEGIN, and expects one result for a Parse.
func TestLossIsToldAsPsycopgCanTakeIt(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		for _, begin := range []harness.Step{harness.Query("BEGIN"), harness.Extended("BEGIN")} {
			c := s.proxied.Dial(t)
			cutReplies(r, "doomed", 'Z', faultlink.Nothing)
			expectEnding(t, c.Query("SELECT 'doomed', 1/0"), "22012", "I")
			expectFatal(t, c.Do(begin), "08006")
		}
		for _, reply := range []byte("1Z") {
			c := s.proxied.Dial(t)
			c.MustQuery(t, "BEGIN; TABLE t")
			cutReplies(r, "doomed", reply, faultlink.Nothing)
			if replies := c.Do(parseMessages(t, "P p SELECT 'doomed' | S")); len(replies) != 2 || replies.Code() != "08006" {
				t.Errorf("want an error and ReadyForQuery, got:\n%v", replies)
			}
		}
	})
}

func TestLossInsideAWideRowIsTold(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		for _, width := range []string{"100000", "1000000"} {
			cutReplies(r, "doomed", 'D', faultlink.Half)
			expectEnding(t, s.proxied.Dial(t).Query("INSERT INTO keyless SELECT repeat('doomed', "+width+") RETURNING v, 1, 2"), "08007", "I")
		}
	})
}

// psycopg drops an error that answers none of its messages, and takes a bare ReadyForQuery for the pipeline's commit.
func TestLostPipelineGetsNoReadyForItsSync(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		pid := c.Do(parseMessages(t, "P - INSERT INTO keyless VALUES ('a') RETURNING pg_backend_pid() | B | E | H")).Rows()[0]
		s.behind.Exec(t, "SELECT pg_terminate_backend("+pid+")")
		if first := c.Next(); !strings.Contains(first, "57P01") {
			t.Fatalf("got %s", first)
		}
		if replies := c.Do(harness.Step{harness.Sync()}); !replies.Broken() {
			t.Fatalf("got:\n%v", replies)
		}
	})
}

func TestEndingSessionConfirmsOnlyAPlainRollback(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		for _, sql := range []string{"ROLLBACK PREPARED 'one'", "ROLLBACK AND CHAIN", "ROLLBACK nonsense"} {
			c := s.proxied.Dial(t)
			c.MustQuery(t, "BEGIN; TABLE t")
			cutReplies(r, "doomed", 'C', faultlink.Nothing)
			expectEnding(t, c.Query("SELECT 'doomed'"), "08006", "E")
			if replies := c.Query(sql); !replies.Broken() {
				t.Errorf("%s:\n%v", sql, replies)
			}
		}
	})
}

// A cursor of postgres.js 3 sends such a Sync, and would take ReadyForQuery for the success of its next statement.
func TestBareSyncAfterALossGetsNoAnswer(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "BEGIN; TABLE t")
		cutReplies(r, "doomed", 'C', faultlink.Nothing)
		expectEnding(t, c.Query("SELECT 'doomed'"), "08006", "E")
		if replies := c.Do(harness.Step{harness.Sync()}); len(replies) != 1 || !replies.Broken() {
			t.Errorf("want only the close, got:\n%v", replies)
		}
	})
}

func TestNothingRunsBehindARefusalInTheWrongPlace(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "2s"}, func(t *testing.T, s *stage) {
		const insert = "P - INSERT INTO t (v) VALUES ('behind') | B | E | S"
		refused := []string{
			"Q SET search_path = extra",
			"Q SET ROLE other",
			"P - SELECT set_config($1, 'extra', false) | B - search_path | E | S",
			"P - TABLE keyless | B | E | P - SET search_path = extra | B | E | S",
			"Q SELECT become_other()",
			"Q SELECT pg_advisory_lock(1)",
			"Q CREATE TEMP TABLE t (v text)",
			"Q BEGIN; TABLE keyless",
			"P - BEGIN | B | E | P - TABLE keyless | B | E | S",
			"P - TABLE keyless | B | E | P - BEGIN | B | E | S",
		}
		clients := make([]*harness.Client, len(refused))
		for i := range clients {
			clients[i] = s.proxied.Dial(t)
			clients[i].MustQuery(t, "INSERT INTO t (v) VALUES ('known')") // so that it could merge
		}
		patient := s.proxied.Dial(t)
		holders := fillPool(t, s)
		for i, c := range clients {
			harness.Must(t, c.Send(parseMessages(t, refused[i]+" | "+insert)))
		}
		harness.Must(t, patient.Send(harness.Query("SELECT pg_advisory_lock(1)")))
		for i, c := range clients {
			if replies := c.Receive(); replies.Code() != "53300" || strings.Contains(replies.String(), "INSERT") {
				t.Errorf("%s:\n%v", refused[i], replies)
			}
		}
		expectEnding(t, patient.Receive(), "53300", "I")
		holders[0].MustQuery(t, "COMMIT")
		patient.MustQuery(t, "SELECT pg_advisory_lock(1)")
		expectValues(t, patient, "SELECT count(*) FROM t WHERE v = 'behind'", "0")
	})
}

func TestExitOnErrorCostsOnlyTheStatementAtFault(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		db := s.proxied.With("exit_on_error", "on")
		db.Exec(t, "INSERT INTO t (k) VALUES (1)")
		for _, step := range []harness.Step{
			harness.Extended("INSERT INTO t (k) VALUES ($1)", 1), harness.Query("INSERT INTO t (k) SELECT 1"), harness.Query("UPDATE t SET k = -1"),
			harness.Query("BEGIN; UPDATE t SET k = -1"),
		} {
			if replies := db.Dial(t).Do(step); !strings.HasPrefix(replies.Code(), "23") || len(replies.Lines("ErrorResponse")) != 1 ||
				!strings.Contains(replies.String(), "FATAL") || len(replies.Lines("ReadyForQuery")) != 0 {
				t.Errorf("%v:\n%v", step, replies)
			}
		}
	})
}

// The server's timer must not end a pooled backend, since a statement may be on its way there.
func TestPooledBackendOutlastsItsIdleTimeout(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.As("postgres", "").Exec(t, "ALTER ROLE app IN DATABASE "+s.behind.Database+" SET idle_session_timeout = '8s'")
		c := s.proxied.Dial(t)
		var pid string
		for range 3 { // so that nothing is left to look up
			pid = c.MustQuery(t, "SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]
		}
		watcher := s.behind.With("idle_session_timeout", "0").Dial(t)
		harness.Eventually(t, "the backend to have idled", func() bool {
			c.MustQuery(t, "SELECT 1")
			return watcher.MustQuery(t, "SELECT FROM pg_stat_activity WHERE pid = "+pid+" AND state_change > now() - interval '9s'") == nil
		})
		expectValues(t, watcher, "SELECT state FROM pg_stat_activity WHERE pid = "+pid, "idle")
		expectValues(t, c, "SHOW idle_session_timeout", "8s")
	})
}

// No scrub has lifted the timeout of a backend that only a login has used. It ends while a statement is on its way there.
func TestUnscrubbedBackendTimesOutUnnoticed(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		watcher := s.behind.Dial(t)
		s.behind.As("postgres", "").Exec(t, "ALTER ROLE app IN DATABASE "+s.behind.Database+" SET idle_session_timeout = '8s'")
		c := s.proxied.Dial(t)
		var pid atomic.Uint32
		const pooled = "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND usename = 'app' AND pid <> pg_backend_pid()"
		pids := watcher.MustQuery(t, pooled)
		held, release := holdMessage(t, r, func(m faultlink.Message) bool {
			return m.Dir == faultlink.ToServer && slices.Contains(pids, fmt.Sprint(m.Link.PID())) && pid.CompareAndSwap(0, m.Link.PID())
		})
		harness.Must(t, c.Send(harness.Query("SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")))
		harness.Eventually(t, "a message to a pooled backend", held)
		harness.Eventually(t, "the backend's end", func() bool { return !slices.Contains(watcher.MustQuery(t, pooled), fmt.Sprint(pid.Load())) })
		release()
		expectEnding(t, c.Receive(), "", "I")
	})
}

// The relay stands in for a language whose word for it is not "COPY".
func TestCopyThatFailsOnItsDataIgnoresItsFirstSync(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			if m.Is(faultlink.ToClient, 'E') {
				copy(m.Body, bytes.ReplaceAll(m.Body, []byte("COPY"), []byte("Kopi")))
			}
			return faultlink.Action{}
		})
		c := s.proxied.Dial(t)
		harness.Must(t, c.Send(parseMessages(t, `P - COPY t (k) FROM STDIN | B | E | S | d x\n`)))
		for replies := (harness.Transcript{}); !replies.Failed() && !replies.Broken(); {
			replies = append(replies, c.Next())
		}
		harness.Must(t, c.Send(parseMessages(t, "c | S | Q SELECT 2")))
		if got := (harness.Transcript{c.Next(), c.Next()}); !strings.HasPrefix(got[1], "RowDescription") {
			t.Errorf("want one ReadyForQuery and then the query's result, got:\n%v", got)
		}
	})
}

// The server ignores a Sync only while it reads a COPY's data.
func TestCopyThatFailsAtOnceAnswersItsFirstSync(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.connect(t, asIs)
		play := func(c *harness.Client) (replies harness.Transcript) {
			harness.Must(t, c.Send(parseMessages(t, "P - COPY keyless FROM STDIN (FREEZE) | B | E | S")))
			for len(replies) == 0 || !replies.Broken() && replies.Lines("ReadyForQuery") == nil {
				replies = append(replies, c.Next())
			}
			return replies
		}
		s.same(t, "COPY", play(c.direct), play(c.proxied))
	})
}

// The proxy has the server run what has come so far, but a client that has sent no Flush takes the tag for the commit.
func TestSuccessWaitsForALateSync(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		harness.Must(t, c.Send(parseMessages(t, "P - INSERT INTO keyless VALUES ('a'), ('b') | B | E")))
		var writer []string
		harness.Eventually(t, "the insert to have run", func() bool {
			writer = s.behind.Rows(t, `SELECT pid FROM pg_stat_activity WHERE datname = current_database()
				AND backend_xid IS NOT NULL AND wait_event = 'ClientRead'`)
			return writer != nil
		})
		s.behind.Exec(t, "SELECT pg_terminate_backend("+writer[0]+", 60000)")
		if replies := c.Do(harness.Step{harness.Sync()}); !replies.Failed() || replies.Lines("CommandComplete") != nil {
			t.Fatalf("got:\n%v", replies)
		}
	})
}

func TestTransactionThatGotNoBackendEndsLikeAnyFailedOne(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		endings := []string{
			"Q ROLLBACK AND CHAIN", "Q ROLLBACK; BEGIN", "Q COMMIT; TABLE keyless", "Q ROLLBACK TO absent", "Q ;",
			"P s ROLLBACK | H | Ds s | H | S | B s | E | S", "P - ROLLBACK | B | E | P - SELECT 2 | B | E | S",
			"P - ROLLBACK | B | E | H | S", "P - COMMIT | B | E | P - SELECT 1/0 | B | E | P - BEGIN | B | E | S",
		}
		clients := make([]pair, len(endings))
		for i := range clients {
			clients[i] = s.connect(t, asIs)
		}
		holders := fillPool(t, s)
		for _, c := range clients {
			for _, side := range []*harness.Client{c.direct, c.proxied} {
				side.MustQuery(t, "BEGIN ISOLATION LEVEL SERIALIZABLE")
			}
			c.direct.Query("SELECT 1/0")
			harness.Must(t, c.proxied.Send(harness.Query("SELECT 2")))
			expectEnding(t, cancelUntilAnswered(t, c.proxied, s.proxy.Addr), canceled, "E")
		}
		for _, holder := range holders {
			holder.MustQuery(t, "COMMIT")
		}
		for i, c := range clients {
			for _, step := range []harness.Step{parseMessages(t, endings[i]), harness.Query("SHOW transaction_isolation"), harness.Query("ROLLBACK")} {
				s.same(t, endings[i], c.direct.Do(step), c.proxied.Do(step))
			}
		}
	})
}

// A client is not read while its BEGIN is on the way, so a statement and its cancel may both come before the statement is seen.
func TestCancelBehindAnUnreadStatementIsKept(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "TABLE keyless")
		held, release := holdMessage(t, r, func(m faultlink.Message) bool {
			return m.Is(faultlink.ToClient, 'C') && string(m.Body) == "BEGIN\x00"
		})
		c.MustQuery(t, "BEGIN")
		harness.Eventually(t, "the BEGIN to have run", held)
		harness.Must(t, c.Send(harness.Query("TABLE keyless")))
		harness.Must(t, c.Cancel(s.proxy.Addr))
		release()
		expectEnding(t, c.Receive(), canceled, "E")
	})
}

// The scrub's test would have shown that the function is new, but the backend is lost before it answers.
func TestSessionDoesNotOutliveASettingThatNoHintKnew(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		const define = "CREATE OR REPLACE FUNCTION enter() RETURNS int LANGUAGE plpgsql AS $$ BEGIN %s RETURN 1; END $$"
		for _, sql := range []string{"SELECT enter(), 'doomed'", "SET application_name = other; SELECT enter(), 'doomed'"} {
			s.behind.Exec(t, fmt.Sprintf(define, ""))
			c := s.proxied.Dial(t)
			for range 3 {
				c.MustQuery(t, "SELECT enter(), 'known'")
			}
			c.MustQuery(t, ";") // answered once the backend is back
			s.behind.Exec(t, fmt.Sprintf(define, "SET search_path = extra;"))
			var carrier atomic.Pointer[faultlink.Link]
			rule, hit := faultlink.Once(func(m faultlink.Message) bool {
				if m.Dir == faultlink.ToServer && bytes.Contains(m.Body, []byte("doomed")) {
					carrier.Store(m.Link)
				}
				return m.Link == carrier.Load() && m.Is(faultlink.ToClient, 'E') && bytes.Contains(m.Body, []byte("pgcarpool saves"))
			}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut})
			r.SetRule(rule)
			c.MustQuery(t, sql)
			if !strings.HasPrefix(sql, "SET") { // drivers send these within the call that has succeeded
				c.MustQuery(t, "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *")
				expectEnding(t, c.Do(harness.Step{harness.Sync()}), "", "I")
			}
			replies := c.Query("SHOW search_path")
			if !replies.Failed() && replies.Rows()[0] != "extra" {
				t.Errorf("%s, with %d cuts:\n%v", sql, len(hit), replies)
			} else if !strings.HasPrefix(sql, "SET") && (replies.Broken() || strings.Contains(replies.String(), "has completed") || replies.Failed() && !c.Query("SELECT 1").Broken()) {
				t.Errorf("want an answer to the statement that did not run, and then the end:\n%v", replies)
			}
		}
	})
}

// Nor is it read until its last backend is scrubbed. A cancel that comes before the statement is not for that.
func TestCancelDuringAScrubIsForAStatementThatHasArrived(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c, insert := s.proxied.Dial(t), harness.Query("INSERT INTO keyless VALUES ('a')")
		for _, code := range []string{"", canceled} {
			c.MustQuery(t, "SELECT 2")
			c.MustQuery(t, ";") // answered once the backend is back
			rule, hit := faultlink.Once(func(m faultlink.Message) bool {
				return m.Is(faultlink.ToClient, 'C') && string(m.Body) == "DISCARD TEMP\x00"
			}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Freeze})
			r.SetRule(rule)
			c.MustQuery(t, "SET work_mem = 5000") // whose answer does not wait for the scrub
			harness.Eventually(t, "the scrub to be held", func() bool { return slices.ContainsFunc(r.Links(), (*faultlink.Link).Frozen) })
			if code == "" {
				harness.Must(t, c.Cancel(s.proxy.Addr))
			}
			harness.Must(t, c.Send(insert))
			if code != "" {
				harness.Must(t, c.Cancel(s.proxy.Addr))
			}
			(<-hit).Resume()
			expectEnding(t, c.Receive(), code, "I")
		}
	})
}

func TestCancelBetweenRoundTripsStopsTheRest(t *testing.T) {
	const write = "INSERT INTO keyless VALUES ('a')"
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		for _, messages := range []string{"B read | E | B write | E | S", "B read | E | P - " + write + " | B | E | S", "Ds read | B write | E | S", "Q EXECUTE read; " + write} {
			c := s.proxied.Dial(t)
			expectEnding(t, c.Do(parseMessages(t, "P read SELECT v AS awaited FROM keyless | P write "+write+" | S")), "", "I")
			c.MustQuery(t, "BEGIN; SELECT v AS awaited FROM keyless; "+write)
			held, release := holdMessage(t, r, func(m faultlink.Message) bool {
				return m.Is(faultlink.ToServer, 'P') && bytes.Contains(m.Body, []byte("awaited"))
			})
			harness.Must(t, c.Send(parseMessages(t, messages)))
			harness.Eventually(t, "the proxy's Parse", held)
			harness.Must(t, c.Cancel(s.proxy.Addr))
			release()
			expectEnding(t, c.Receive(), canceled, "E")
			c.MustQuery(t, "ROLLBACK")
			expectEnding(t, c.Do(parseMessages(t, messages)), "", "I")
		}
	})
}
