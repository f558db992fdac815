package sessions

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// loneInserts are autocommit inserts into keyless that do not merge, by what their client does first.
var loneInserts = []struct{ before, messages string }{
	{"", "Q INSERT INTO keyless SELECT 'a' FROM generate_series(1, 2)"},
	{"", "P - INSERT INTO keyless VALUES ('a'), ('b') LIMIT ALL | B | E | S"},
	{"", "Q WITH w AS (SELECT 'a') INSERT INTO keyless TABLE w"},
	{"", "P - WITH w AS (INSERT INTO keyless VALUES ('a') RETURNING v) TABLE w | B | Dp | E | S"},
	{"", "P - INSERT INTO keyless VALUES ('a'), ('b') LIMIT ALL | B | H | E | S"},
	{"", "P - INSERT INTO keyless VALUES ('a'), ('b') LIMIT ALL RETURNING v | B | E - 1 | E | S"},
	{"PREPARE p AS INSERT INTO keyless VALUES ('a')", "Q EXECUTE p"},
	{"SELECT pg_advisory_lock_shared(1)", "Q INSERT INTO keyless VALUES ('a')"},
	{"DECLARE kept CURSOR WITH HOLD FOR SELECT 2", "P - INSERT INTO keyless VALUES ('a') | B | E | S"},
	{"SET client_encoding = SJIS", "Q INSERT INTO keyless VALUES ('a')"},
}

// The standby never comes, so a commit waits for it exactly if it is durable. When that wait is cancelled the
// server reports a success, which the client must not get.
func TestEveryLoneInsertCommitsDurably(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"synchronous_standby_names": "standby", "synchronous_commit": "off", "fsync": "off",
		}}))
		watcher := s.behind.As("postgres", "").Dial(t)
		for _, insert := range loneInserts {
			c := s.proxied.With("client_min_messages", "error").Dial(t)
			c.MustQuery(t, insert.before)
			answer, step := make(chan harness.Transcript, 1), parseMessages(t, insert.messages)
			go func() { answer <- c.Do(step) }()
			harness.Eventually(t, "an answer", func() bool {
				watcher.MustQuery(t, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
				return len(answer) > 0
			})
			if replies := <-answer; replies.Code() != "08007" || replies.Lines("CommandComplete") != nil {
				t.Errorf("%v:\n%v", insert, replies)
			}
		}
	})
}

// A client's own cancel comes too late for a row that has committed, which goes on waiting for the standby.
func TestOwnCancelLeavesALoneInsertWaitingForItsStandby(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"synchronous_standby_names": "standby", "synchronous_commit": "off", "fsync": "off",
		}})
		s := quietStage(t, pg)
		watcher := s.behind.As("postgres", "").Dial(t)
		var clients []*harness.Client
		var answers []chan harness.Transcript
		for _, insert := range loneInserts {
			c := s.proxied.With("client_min_messages", "error").Dial(t)
			c.MustQuery(t, insert.before)
			answer, step := make(chan harness.Transcript, 1), parseMessages(t, insert.messages)
			go func() { answer <- c.Do(step) }()
			waiting := func(role string) bool {
				return watcher.MustQuery(t, "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = '"+role+"'") != nil
			}
			harness.Eventually(t, "a wait for the standby", func() bool { return len(answer) > 0 || waiting(s.proxied.User) })
			for range 2 {
				harness.Must(t, c.Cancel(s.proxy.Addr))
				harness.Eventually(t, "the barrier to take over", func() bool { return len(answer) > 0 || !waiting(s.proxied.User) && waiting("postgres") })
			}
			clients, answers = append(clients, c), append(answers, answer)
		}
		for i, answer := range answers {
			if len(answer) > 0 {
				t.Fatalf("%v, with no standby:\n%v", loneInserts[i], <-answer)
			}
		}
		standby, err := pg.Standby(t.Context(), localpg.Options{})
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, standby.Stop()) })
		for i, c := range clients {
			replies := <-answers[i]
			if expectEnding(t, replies, "", "I"); len(replies.Lines("CommandComplete")) != 1 || replies.Lines("NoticeResponse") != nil {
				t.Errorf("%v:\n%v", loneInserts[i], replies)
			}
			expectValues(t, c, "SELECT count(*), current_setting('synchronous_commit') FROM pg_largeobject_metadata", "0|on")
		}
	})
}

// The same two demands hold for an insert that merges although it has a Flush behind its Bind.
func TestMergedInsertWithAFlushCommitsDurably(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		step := parseMessages(t, "P - INSERT INTO keyless VALUES ('a') | B | H | E | S")
		expectWait(t, s, s.proxied.With("client_min_messages", "error").Dial(t), step, "a cancelled wait")

		c, answer, before := s.proxied.With("client_min_messages", "error").Dial(t), make(chan harness.Transcript, 1), s.proxy.Metrics(t)
		go func() { answer <- c.Do(step) }()
		for range 3 {
			harness.Eventually(t, "a wait for the standby", func() bool {
				return len(answer) > 0 || s.watcher.MustQuery(t, "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'app'") != nil
			})
			harness.Must(t, c.Cancel(s.proxy.Addr))
		}
		if len(answer) > 0 {
			t.Fatalf("with no standby:\n%v", <-answer)
		}
		standby, err := s.pg.Standby(t.Context(), localpg.Options{})
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, standby.Stop()) })
		replies := <-answer
		if expectEnding(t, replies, "", "I"); len(replies.Lines("CommandComplete")) != 1 || replies.Lines("NoticeResponse") != nil {
			t.Errorf("got:\n%v", replies)
		}
		if merged := s.proxy.Metrics(t).Since(before).Inserts("merged"); merged != 1 {
			t.Errorf("%v rows merged", merged)
		}
		expectValues(t, c, "SELECT count(*), current_setting('synchronous_commit') FROM keyless WHERE v = 'a'", "2|on")
	})
}

// The server's own warnings have no context, like the one about a standby.
func TestWarningAtCommitLeavesNoDoubt(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		for _, db := range []harness.Target{s.direct, s.behind} {
			db.As("postgres", "").Exec(t,
				"ALTER ROLE app IN DATABASE "+db.Database+" SET session_preload_libraries = auto_explain",
				"ALTER ROLE app IN DATABASE "+db.Database+" SET auto_explain.log_min_duration = 0",
				"ALTER ROLE app IN DATABASE "+db.Database+" SET auto_explain.log_level = warning")
		}
		// The plan of an insert that returns rows is logged at the commit.
		for _, step := range []harness.Step{
			harness.Query("INSERT INTO keyless VALUES ('a'), ('b') LIMIT ALL RETURNING v"),
			harness.Extended("INSERT INTO keyless SELECT $1 FROM generate_series(1, 2) RETURNING v", "a"),
		} {
			replies := s.proxied.Dial(t).Do(step)
			if expectEnding(t, replies, "", "I"); len(replies.Lines("NoticeResponse")) != 1 {
				t.Errorf("got:\n%v", replies)
			}
		}
		expectEnding(t, s.proxied.Dial(t).Do(harness.Extended("INSERT INTO keyless VALUES ($1) RETURNING v", "a")), "", "I")
	})
}

// The link is dead without either end knowing, and the lock has gone to a rival.
func TestClientThatHasLostItsLockStoresNothing(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "INSERT INTO keyless VALUES ('before')")
		pid := c.MustQuery(t, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)")[0]
		held, release := holdMessage(t, r, func(m faultlink.Message) bool { return m.Is(faultlink.ToClient, 'E') })
		s.behind.Exec(t, "SELECT pg_terminate_backend("+pid+")", "SELECT pg_advisory_lock(1)")
		harness.Eventually(t, "the backend's last words", held)
		answer := make(chan harness.Transcript, 1)
		go func() { answer <- c.Query("INSERT INTO keyless VALUES ('after')") }()
		other := s.proxied.Dial(t)
		for range 20 {
			other.MustQuery(t, "INSERT INTO keyless VALUES ('other')")
		}
		release()
		if replies := <-answer; !replies.Failed() || s.behind.Rows(t, "SELECT FROM keyless WHERE v = 'after'") != nil {
			t.Errorf("got:\n%v", replies)
		}
	})
}

func TestBusyLockHolderIsNotIdle(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c, clock := s.proxied.Dial(t), s.behind.Dial(t)
		c.MustQuery(t, "SELECT pg_advisory_lock(1); SET idle_session_timeout = '3s'")
		for clock.MustQuery(t, "SELECT now() - backend_start < '4.5s' FROM pg_stat_activity WHERE pid = pg_backend_pid()")[0] == "t" {
			c.MustQuery(t, "INSERT INTO keyless VALUES ('a')")
			c.MustQuery(t, "SELECT 1")
		}
	})
}

func TestBackendLostAfterAnInsertsErrorCostsNothing(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		const bad = "INSERT INTO t (k) VALUES (-1), (-2) LIMIT ALL"
		for _, step := range []harness.Step{harness.Query(bad), harness.Extended(bad)} {
			var failed atomic.Pointer[faultlink.Link]
			r.SetRule(func(m faultlink.Message) faultlink.Action {
				if m.Is(faultlink.ToClient, 'E') {
					failed.Store(m.Link)
				} else if m.Is(faultlink.ToClient, 'Z') && m.Link == failed.Load() {
					return faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut}
				}
				return faultlink.Action{}
			})
			expectEnding(t, c.Do(step), "23514", "I")
			c.MustQuery(t, "INSERT INTO t (v) SELECT 'a'")
		}
	})
}

func TestReloadOfTheServerReachesEveryClient(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		s := quietStage(t, pg, "--login-cache", "200ms")
		const insert = "INSERT INTO stamped (at, day) VALUES ('2020-01-01 00:00', '01/02/2003') RETURNING at, day"
		readers, writers := make([]*harness.Client, 8), make([]*harness.Client, 8)
		for i := range readers {
			readers[i], writers[i] = s.proxied.Dial(t), s.proxied.Dial(t)
			readers[i].MustQuery(t, "SELECT 2")
			writers[i].MustQuery(t, insert)
		}
		before := s.direct.Dial(t).MustQuery(t, insert)
		conforming := "off"
		if install.Major >= 19 { // which refuses that
			conforming = "on"
		}
		pg.Admin().Exec(t, "ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'", "ALTER SYSTEM SET DateStyle = 'ISO, DMY'",
			"ALTER SYSTEM SET standard_conforming_strings = "+conforming, "SELECT pg_reload_conf()")
		told := func(c *harness.Client) bool {
			return c.Params["TimeZone"] == "Asia/Tokyo" && c.Params["DateStyle"] == "ISO, DMY" && c.Params["standard_conforming_strings"] == conforming
		}
		harness.Eventually(t, "the reload", func() bool { return told(s.direct.Dial(t)) })
		after := s.direct.Dial(t).MustQuery(t, insert)
		for i := range readers {
			harness.Eventually(t, "a reader to be told", func() bool {
				zone := readers[i].MustQuery(t, "SHOW TimeZone")[0]
				if zone != readers[i].Params["TimeZone"] && strings.Contains(zone, "Tokyo") {
					t.Fatalf("the client runs in %s, and has not been told", zone)
				}
				return told(readers[i])
			})
			harness.Eventually(t, "a writer to be told", func() bool {
				got, want := writers[i].MustQuery(t, insert), before
				if told(writers[i]) {
					want = after
				}
				if !slices.Equal(got, want) {
					t.Fatalf("a client that was told %v got %q", writers[i].Params, got)
				}
				return told(writers[i])
			})
		}
	})
}
