package sessions

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A transaction that only makes a setting cannot fail on a server, so clients send what follows it without waiting.
func TestSessionOutlivesARefusalUnlessItReliesOnIt(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		cases := []struct {
			before, refused, behind string
			ends                    bool
		}{
			{"BEGIN", "Q SET search_path = extra", "Q COMMIT", true},
			{"BEGIN", "P - TABLE keyless | B | E | P - SET ROLE other | B | E | S", "P - COMMIT | B | E | S", true},
			{"BEGIN", "Q SELECT 2", "Q RESET ALL | Q COMMIT; SELECT 2", true},
			{"BEGIN", "Q SELECT become_other()", "Q COMMIT", true},
			{"", "Q BEGIN; SELECT pg_advisory_lock(1)", "Q COMMIT", true},
			{"BEGIN", "Q SET search_path = extra", "Q ROLLBACK", false},
			{"BEGIN", "Q SET search_path = extra", "Q ROLLBACK; SELECT 2", false},
			{"BEGIN", "Q SAVEPOINT a", "Q ROLLBACK", false},
			{"", "Q SELECT stateless(1)", "Q SELECT 1", true}, // which the node has not looked up
			{"", "Q SELECT count(*) FROM stamped", "Q SELECT 1", false},
			{"BEGIN", "Q SELECT count(*) FROM stamped", "Q COMMIT", false},
			{"BEGIN", "Q SELECT count(*) FROM stamped", "Q ROLLBACK; SELECT 2", false},
		}
		clients := make([]*harness.Client, len(cases))
		for i := range clients {
			clients[i] = s.proxied.Dial(t)
		}
		s.proxied.Exec(t, "SELECT count(*) FROM stamped") // so that it is proved
		holders := fillPool(t, s)
		for i, c := range cases {
			clients[i].MustQuery(t, c.before)
			harness.Must(t, clients[i].Send(parseMessages(t, c.refused+" | "+c.behind)))
			harness.Eventually(t, "the wait", func() bool { return s.gauge(t, "pgcarpool_backend_waiters", `class="session"`) == 1 })
			harness.Must(t, clients[i].Cancel(s.proxy.Addr))
			// The pool stays full until then. A backend that came before the session woke would let it look its statement up.
			if replies := clients[i].Receive(); !strings.Contains(replies.String(), canceled) {
				t.Fatalf("%v:\n%v", c, replies)
			}
			for _, holder := range holders {
				holder.MustQuery(t, "COMMIT")
			}
			if replies := clients[i].Query("INSERT INTO keyless VALUES ('behind')"); replies.Broken() != c.ends {
				t.Errorf("%v:\n%v", c, replies)
			}
			holders = fillPool(t, s)
		}
	})
}

// The node cannot know at the error what the rest of the request will be.
func TestSettingThatComesAfterItsRequestsRefusalEndsTheSession(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "1s"}, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		fillPool(t, s)
		harness.Must(t, c.Send(parseMessages(t, "P - INSERT INTO keyless SELECT 'a' | B | E")))
		if got := c.Next(); !strings.Contains(got, `Severity="ERROR"`) {
			t.Fatalf("got %s", got)
		}
		harness.Must(t, c.Send(parseMessages(t, "P - SET search_path = extra | B | E | S | Q INSERT INTO keyless VALUES ('behind')")))
		if got := c.Next(); got != "ReadyForQuery I" {
			t.Fatalf("got %s", got)
		}
		expectFatal(t, harness.Transcript{c.Next(), c.Next()}, "53300")
		expectValues(t, s.behind.Dial(t), "TABLE keyless")
	})
}

// A mere close would tell the client that its row may be stored.
func TestRequestBehindARefusedLockLearnsThatItHasNotRun(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		for _, behind := range []string{"Q INSERT INTO keyless VALUES ('behind')", "P - INSERT INTO keyless VALUES ('behind') | B | E | S"} {
			c := s.proxied.Dial(t)
			holders := fillPool(t, s)
			harness.Must(t, c.Send(parseMessages(t, "Q SELECT pg_advisory_lock(1) | "+behind)))
			harness.Eventually(t, "the wait", func() bool { return s.gauge(t, "pgcarpool_backend_waiters", `class="session"`) == 1 })
			harness.Must(t, c.Cancel(s.proxy.Addr))
			replies := c.Receive()
			if expectFatal(t, replies, canceled); !strings.Contains(replies.String(), "nor any behind it has run") {
				t.Errorf("got:\n%v", replies)
			}
			for _, holder := range holders {
				holder.MustQuery(t, "COMMIT")
			}
			if replies := c.Query("SELECT 2"); !replies.Broken() {
				t.Errorf("the session went on:\n%v", replies)
			}
		}
		expectValues(t, s.proxied.Dial(t), "TABLE keyless")
	})
}

func TestTimeoutOfAPreparedStatementEndsNoSession(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "PREPARE counted AS SELECT count(*) FROM stamped; EXECUTE counted")
		c.MustQuery(t, "SET statement_timeout = '1s'")
		c.MustQuery(t, ";") // answered once its backend is free
		s.console(t).MustQuery(t, "PAUSE")
		for _, messages := range []string{"Q EXECUTE counted | Q SELECT 1", "P _pg3_0 TABLE keyless | B _pg3_0 | E | S"} {
			expectEnding(t, c.Do(parseMessages(t, messages)), canceled, "I")
		}
	})
}

func TestDeferredSavepointsActAsTheServers(t *testing.T) {
	moves := []string{
		`SAVEPOINT "a"`, `SAVEPOINT "a"`, `SAVEPOINT "B"`, `RELEASE "a"`, `RELEASE SAVEPOINT "B"`, `ROLLBACK TO "a"`, `ROLLBACK TO SAVEPOINT "B"`,
		"ROLLBACK TO a", "INSERT INTO keyless VALUES ('x')", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SET work_mem = '5MB'", "COMMIT AND CHAIN",
	}
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		random, c := rand.New(rand.NewPCG(1, 0)), s.connect(t, asIs)
		play := func(all ...string) {
			for _, sql := range all {
				step := pick(random, []harness.Step{harness.Query(sql), harness.Extended(sql)})
				s.same(t, all, c.direct.Do(step), c.proxied.Do(step))
			}
		}
		for range 100 {
			play("BEGIN", pick(random, moves[:3]), pick(random, moves[:7]), pick(random, moves), pick(random, moves), pick(random, moves))
			play("COMMIT", "SELECT count(*), current_setting('work_mem') FROM keyless", "RESET work_mem")
		}
		console := s.console(t)
		for _, back := range []string{`ROLLBACK TO "a"`, "ROLLBACK TO a"} {
			play("SELECT 1")
			console.MustQuery(t, "PAUSE")
			play("BEGIN READ ONLY", `SAVEPOINT "a"`)
			c.direct.Query("SELECT 1/0")
			harness.Must(t, c.proxied.Send(harness.Query("SELECT 2")))
			expectEnding(t, cancelUntilAnswered(t, c.proxied, s.proxy.Addr), canceled, "E")
			expectEnding(t, c.proxied.Query(`RELEASE "a"`), "25P02", "E")
			console.MustQuery(t, "RESUME")
			play(back, "SHOW transaction_read_only", "RELEASE a", "COMMIT")
		}
	})
}
