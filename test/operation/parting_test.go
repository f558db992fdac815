package operation

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// balanced tells a node that it may be behind a balancer.
const balanced = "--drain-delay=1ms"

// There a wide reply earns its client a minute to read it, so nothing here has to be quick.
func TestDrainAnswersTheNextRequestInsteadOfClosing(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]struct {
		step   harness.Step
		ending string
	}{
		"simple": {harness.Query(insertEvent), "ReadyForQuery I"}, "extended": {harness.Extended(insertEvent), "ReadyForQuery I"},
		"simple begin": {harness.Query("BEGIN"), "ConnectionBroken unexpected EOF"}, "extended begin": {harness.Extended("BEGIN"), "ConnectionBroken unexpected EOF"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, balanced, harness.TrustAll(t), "--drain-timeout", "1h")
			idle, client := s.proxied.Dial(t), s.proxied.Dial(t)
			direct := s.direct.Dial(t)
			for _, c := range []*harness.Client{direct, client} {
				c.Do(harness.Step{harness.Parse("first", ""), harness.Parse("second", ""), harness.Parse("third", ""), harness.Sync()})
			}
			client.MustQuery(t, "SELECT repeat('x', 8000000), pg_advisory_lock(1)")
			s.terminate(t)
			wantMentions(t, idle.Next(), "57P01")

			client.MustQuery(t, "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL") // as a pool does
			wantRows(t, client.Do(harness.Step{harness.Sync()}), "ReadyForQuery I")                  // as psycopg does, to end a pipeline
			wantRows(t, s.direct.Rows(t, "SELECT pg_try_advisory_lock(1)"), "t")
			client.MustQuery(t, "SET default_transaction_isolation TO DEFAULT") // as psycopg2 does, to leave autocommit
			client.MustQuery(t, "DEALLOCATE first")                             // and in one of three ways, to evict a statement
			for _, step := range []harness.Step{harness.Extended("DEALLOCATE second"), {&pgproto3.Close{ObjectType: 'S', Name: "third"}, harness.Sync()}} {
				wantRows(t, client.Do(step), direct.Do(step)...)
			}
			replies := client.Do(next.step)
			if len(replies) != 2 || replies.Code() != "57P01" || replies[1] != next.ending {
				t.Errorf("want 57P01 and %s, got:\n%v", next.ending, replies)
			}
			client.Close()
			s.wantExit(t, 0)
			wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events"), "0")
		})
	}
}

// psycopg loses count of its results at an error for a Sync, and stays in pipeline mode for good.
func TestDrainRefusesEachRequestOnceAndNoBareSync(t *testing.T) {
	client := drainAfterWideReply(t)
	wantDrainsRefusal(t, client.Do(harness.Step{harness.Parse("", insertEvent), harness.Flush(), harness.Bind(""), harness.Execute(0), harness.Flush(), harness.Sync()}))
	wantDrainsRefusal(t, client.Do(harness.Extended(insertEvent)))
	wantOnlyTheClose(t, client.Do(harness.Step{harness.Sync(), &pgproto3.Query{String: insertEvent}, &pgproto3.Terminate{}}))
}

// A stream of node-postgres waits for ReadyForQuery, even once its connection is closed.
func TestDrainAnswersTheSyncOfAFlushedRequest(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--drain-timeout", "1h")
	idle, client := s.proxied.Dial(t), s.proxied.Dial(t)
	client.MustQuery(t, "BEGIN; TABLE events")
	s.terminate(t)
	wantMentions(t, idle.Next(), "57P01")
	rest := harness.Step{harness.Parse("", insertEvent), harness.Flush()}
	for range 200 { // which outlast the client's time to read
		rest = append(rest, harness.Bind(""), harness.Flush())
	}
	harness.Must(t, client.Send(slices.Concat(harness.Query("COMMIT"), rest, harness.Step{harness.Sync()})))
	replies := client.Receive()
	wantRows(t, replies[:2], "CommandComplete COMMIT", "ReadyForQuery I")
	wantDrainsRefusal(t, replies[2:])
}

func drainAfterWideReply(t *testing.T) *harness.Client {
	t.Parallel()
	s := newSite(t, balanced, harness.TrustAll(t), "--drain-timeout", "1h")
	idle, client := s.proxied.Dial(t), s.proxied.Dial(t)
	client.MustQuery(t, "SELECT repeat('x', 8000000)")
	s.terminate(t)
	wantMentions(t, idle.Next(), "57P01")
	return client
}

func wantDrainsRefusal(t *testing.T, replies harness.Transcript) {
	t.Helper()
	if len(replies) != 2 || replies.Code() != "57P01" || replies[1] != "ReadyForQuery I" {
		t.Fatalf("want 57P01 and ReadyForQuery, got:\n%v", replies)
	}
}

func wantOnlyTheClose(t *testing.T, replies harness.Transcript) {
	t.Helper()
	if len(replies) != 1 || !replies.Broken() {
		t.Errorf("want only the close, got:\n%v", replies)
	}
}

// The client is behind with a reply that fits in the node's socket, and sends more when its session has long ended.
func TestEndOfASessionDiscardsNoReply(t *testing.T) {
	t.Parallel()
	const wide = "INSERT INTO events (n) VALUES (1) RETURNING repeat('x', 1000000)"
	for _, cause := range []string{"57P01", "08P01"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, "--drain-timeout", "1h")
			client := s.proxied.Dial(t)
			harness.Must(t, client.Send(harness.Query(wide)))
			harness.Eventually(t, "the row to be stored", func() bool { return s.direct.Value(t, "SELECT count(*) FROM events") == "1" })
			if cause == "57P01" {
				s.terminate(t)
			} else {
				_, err := client.Conn.Write([]byte("?\x00\x00\x00\x04"))
				harness.Must(t, err)
			}
			s.direct.Exec(t, "SELECT pg_sleep(3)") // the client's stall
			harness.Must(t, client.Send(harness.Query("SELECT 1")))
			if replies := client.Receive(); len(replies.Rows()) != 1 || replies.Code() != cause {
				t.Errorf("want the row and then %s, got:\n%.500s", cause, replies.String())
			}
		})
	}
}

// A driver takes the connection for open until it is closed. One prompt close is enough, since a busy machine only delays it.
func TestUnaskedGoodbyeIsFollowedByTheClose(t *testing.T) {
	wantCloseBehindGoodbye(t, func(node harness.Target) *harness.Client { return node.With("idle_session_timeout", "200ms").Dial(t) })
}

func TestUnaskedGoodbyeAfterAWideReplyIsFollowedByTheClose(t *testing.T) {
	wantCloseBehindGoodbye(t, func(node harness.Target) *harness.Client {
		client := node.Dial(t)
		client.MustQuery(t, "SET idle_session_timeout = '200ms'; SELECT repeat('x', 1000000)")
		return client
	})
}

func TestGoodbyeToALocksHolderIsNotHeldBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, balanced, harness.TrustAll(t))
	harness.Eventually(t, "a goodbye right behind the loss", func() bool {
		client := s.proxied.Dial(t)
		pid := client.MustQuery(t, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)")[0]
		asked := time.Now()
		client.MustQuery(t, "SELECT repeat('x', 200000)")
		s.direct.Exec(t, "SELECT pg_terminate_backend("+pid+")")
		return harness.Transcript{client.Next()}.Code() == "57P01" && time.Since(asked) < time.Second
	})
}

func wantCloseBehindGoodbye(t *testing.T, connect func(harness.Target) *harness.Client) {
	t.Parallel()
	s := newSite(t, balanced, harness.TrustAll(t))
	harness.Eventually(t, "a close right behind the goodbye", func() bool {
		client := connect(s.proxied)
		wantMentions(t, client.Next(), "57P05")
		told := time.Now()
		return harness.Transcript{client.Next()}.Broken() && time.Since(told) < 500*time.Millisecond
	})
}

func TestGoodbyeToAnIdleTransactionIsPromptBehindAWideReply(t *testing.T) {
	t.Parallel()
	s := newSite(t, balanced, harness.TrustAll(t))
	harness.Eventually(t, "a close right behind the goodbye", func() bool {
		client := s.proxied.Dial(t)
		pid := client.MustQuery(t, "BEGIN; SELECT pg_backend_pid()")[0]
		client.MustQuery(t, "SELECT repeat('x', 8000000)")
		s.direct.Exec(t, "SELECT pg_terminate_backend("+pid+")")
		wantMentions(t, client.Next(), "57P01")
		told := time.Now()
		return harness.Transcript{client.Next()}.Broken() && time.Since(told) < 500*time.Millisecond
	})
}

// The wide reply would earn its client a minute. A pool's reset follows it well within the half of the time that is left.
func TestShortDrainStillAnswersAReset(t *testing.T) {
	t.Parallel()
	harness.Eventually(t, "a reset to be answered in a short drain", func() bool {
		s := newSite(t, balanced, harness.TrustAll(t), "--drain-timeout", "3s")
		client := s.proxied.Dial(t)
		client.MustQuery(t, "SELECT repeat('x', 8000000)")
		s.terminate(t)
		s.direct.Exec(t, "SELECT pg_sleep(0.3)") // the client's own pause
		replies := client.Query("RESET ALL")
		return !replies.Failed() && !replies.Broken()
	})
}

func TestDrainDoesNotWaitForAnIdleClientThatIsGone(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--drain-timeout", "1h")
	relay, err := faultlink.Start(s.Addr)
	harness.Must(t, err)
	defer relay.Close()
	s.proxied.Via(relay.Addr()).Dial(t)
	s.direct.Exec(t, "SELECT pg_sleep(0.5)") // longer than the kernel delays an acknowledgement
	harness.Must(t, relay.Links()[0].Blackhole())
	s.Signal(t, syscall.SIGTERM)
	s.wantExit(t, 0)
}
