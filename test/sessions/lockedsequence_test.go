package sessions

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A migration gets the lock on a sequence at the commit of a client that has drawn from it.
func TestLockOnADrawnSequenceLeavesNoOldValue(t *testing.T) {
	t.Parallel()
	for name, draw := range map[string]string{
		"drawn first": "SELECT nextval('spare'), nextval('child_id_seq')",
		"drawn last":  "SELECT nextval('child_id_seq'), nextval('spare')",
		"not named":   "SELECT nextval(lower('SPARE'))",
	} {
		t.Run(name, func(t *testing.T) { lockAtCommit(t, draw) })
	}
}

func lockAtCommit(t *testing.T, draw string) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		c, migration, watcher := s.proxied.Dial(t), s.behind.Dial(t), s.behind.Dial(t)
		c.MustQuery(t, "SELECT nextval('spare')")
		c.MustQuery(t, "BEGIN; "+draw+"; SET lock_timeout = 1")
		harness.Must(t, migration.Send(harness.Query("BEGIN; ALTER SEQUENCE spare CACHE 1")))
		harness.Eventually(t, "the lock to be asked for", func() bool { return s.waitsForLock(t) })
		answer := make(chan harness.Transcript, 1)
		go func() { answer <- c.Query("COMMIT") }()
		migration.Receive()
		harness.Eventually(t, "an answer, or a wait that outlasts the client's timeout", func() bool {
			return len(answer) > 0 || watcher.MustQuery(t, `SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
				WHERE datname = current_database() AND waitstart < clock_timestamp() - interval '200 ms'`)[0] != "0"
		})
		migration.MustQuery(t, "COMMIT")
		if replies := <-answer; replies.Failed() {
			t.Fatalf("got:\n%v", replies)
		}
		expectValues(t, c, "SELECT currval('spare')", "101")
	})
}

// The proxy cannot tell which sequence this statement draws from, and so looks at all. After a slow transaction it
// may have to wait for one, so the test tries until it has not.
func TestLockOnAnotherSequenceHoldsNobodyUp(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		c, migration := s.proxied.Dial(t), s.behind.Dial(t)
		harness.Eventually(t, "answers while the lock is held", func() bool {
			migration.MustQuery(t, "BEGIN; ALTER SEQUENCE child_id_seq CACHE 1")
			answers := make(chan [2]harness.Transcript, 1)
			go func() {
				answers <- [2]harness.Transcript{c.Query("SELECT nextval(lower('SPARE'))"), c.Query("SELECT currval('spare')")}
			}()
			harness.Eventually(t, "answers or a wait", func() bool { return len(answers) > 0 || s.waitsForLock(t) })
			unhindered := len(answers) > 0
			migration.MustQuery(t, "COMMIT")
			if got := <-answers; got[0].Failed() || !slices.Equal(got[0].Rows(), got[1].Rows()) {
				t.Fatalf("got:\n%v", got)
			}
			return unhindered
		})
	})
}

func TestLockedSequenceKeepsItsValueWhenPinsAreScarce(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		c, migration := s.proxied.Dial(t), s.behind.Dial(t)
		c.MustQuery(t, "SELECT nextval('spare')")
		takeAllPins(t, s)
		c.MustQuery(t, "BEGIN; SELECT nextval('child_id_seq'), nextval('spare')")
		harness.Must(t, migration.Send(harness.Query("BEGIN; ALTER SEQUENCE spare CACHE 1")))
		awaitLockWait(t, s.behind, "spare")
		c.MustQuery(t, "COMMIT")
		c.MustQuery(t, "TABLE keyless")
		migration.Receive()
		s.awaitPins(t, pinnedBackends+1)
		migration.MustQuery(t, "COMMIT")
		s.awaitPins(t, pinnedBackends)
		expectValues(t, c, "SELECT currval('spare')", "101")
		expectValues(t, c, readLastval, "101")
		expectValues(t, c, "SELECT currval('child_id_seq')", "1")
	})
}
