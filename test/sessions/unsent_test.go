package sessions

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A server sends an error without waiting for a Sync or Flush.
func TestBadRowGetsItsErrorBeforeItsSync(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		const insert = "INSERT INTO t (id, k) VALUES ($1, 1)"
		c := s.proxied.Dial(t)
		expectEnding(t, c.Do(harness.Extended(insert, 1)), "", "I")
		harness.Must(t, c.Send(harness.Step{harness.Parse("", insert), harness.Bind("", 1), harness.Execute(0)}))
		var replies harness.Transcript
		for !replies.Failed() {
			replies = append(replies, c.Next())
		}
		if replies.Code() != "23505" {
			t.Fatalf("got:\n%v", replies)
		}
	})
}

func TestCancelEndsAPinnedClientsParse(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "SELECT pg_advisory_lock(1)")
		c.MustQuery(t, "BEGIN; INSERT INTO keyless VALUES ('known'); COMMIT") // so that no look-up meets the cancel
		locker := s.behind.Dial(t)
		locker.MustQuery(t, "BEGIN; LOCK keyless")
		harness.Must(t, c.Send(harness.Step{harness.Parse("add", "INSERT INTO keyless VALUES ($1)"), harness.DescribeStatement("add"), harness.Sync()}))
		watcher := s.behind.Dial(t)
		harness.Eventually(t, "the Parse to wait", func() bool {
			return len(watcher.MustQuery(t, "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'")) > 0
		})
		harness.Must(t, c.Cancel(s.proxy.Addr))
		expectEnding(t, c.Receive(), "57014", "I")
		expectValues(t, c, "SELECT pg_advisory_unlock(1)", "t")
	})
}

// The statement has been given a pin, but that holds nothing yet.
func TestSessionOutlivesABackendLostBeforeItsLockIsAskedFor(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		const sql = "SELECT pg_try_advisory_lock(1) AS claimed"
		c := s.proxied.Dial(t)
		expectEnding(t, c.Do(harness.Step{harness.Parse("claim", sql), harness.Sync()}), "", "I")
		c.MustQuery(t, ";") // answered once the backend is back
		s.behind.Exec(t, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
			WHERE datname = current_database() AND usename = current_user AND pid <> pg_backend_pid()`)
		rule, hit := faultlink.Once(func(m faultlink.Message) bool {
			return m.Is(faultlink.ToServer, 'P') && bytes.Contains(m.Body, []byte(sql))
		}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut})
		r.SetRule(rule)
		claim := harness.Step{harness.Bind("claim"), harness.Execute(0), harness.Sync()}
		expectEnding(t, c.Do(claim), "08001", "I")
		if len(hit) == 0 {
			t.Fatal("the statement was not prepared again")
		}
		expectEnding(t, c.Do(claim), "", "I")
	})
}

// A server never refuses a BEGIN, so a driver may send the next statement without waiting for its answer.
func TestInsertBehindABeginOnAFullPoolDoesNotCommit(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "2s"}, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "INSERT INTO keyless VALUES ('known')") // so that it could merge
		harness.Eventually(t, "the pool to be full", func() bool {
			return s.proxied.Dial(t).Query("BEGIN; SELECT count(*) FROM keyless").Code() == "53300"
		})
		c.Do(slices.Concat(harness.Query("BEGIN"), harness.Query("INSERT INTO keyless VALUES ('lost')"), harness.Query("ROLLBACK")))
		expectValues(t, s.behind.Dial(t), "TABLE keyless", "known")
	})
}
