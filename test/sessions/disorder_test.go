package sessions

import (
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestAQueryInsideCopyEndsTheSession(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		for _, db := range []harness.Target{s.direct, s.proxied} {
			c := db.Dial(t)
			harness.Must(t, c.Send(parseMessages(t, `Q COPY keyless FROM STDIN | d a\n | Q INSERT INTO keyless VALUES ('b')`)))
			replies := harness.Transcript{c.Next(), c.Next(), c.Next()}
			if replies.Code() != "08P01" || !strings.Contains(replies[2], `Severity="FATAL"`) {
				t.Fatalf("replies:\n%v", replies)
			}
			if rows := db.Rows(t, "TABLE keyless"); len(rows) > 0 {
				t.Fatalf("stored %q", rows)
			}
		}
		// Behind a COPY that has failed already, the query runs.
		p, step := s.connect(t, asIs), parseMessages(t, `Q COPY t (k) FROM STDIN | d x\n | Q SELECT 2`)
		for _, c := range []*harness.Client{p.direct, p.proxied} {
			harness.Must(t, c.Send(step))
			var replies harness.Transcript
			for range 7 {
				replies = append(replies, c.Next())
			}
			if replies.Code() != "22P02" || !slices.Equal(replies.Rows(), []string{"2"}) {
				t.Fatalf("replies:\n%v", replies)
			}
		}
	})
}

// PostgreSQL 18 is no oracle here: it leaves the transaction open, and fails the next statement with XX000.
func TestSyncCommitsAPipelineThatEndsInAQuery(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		replies := s.proxied.Dial(t).Do(parseMessages(t, "P - INSERT INTO t (k) VALUES (1) | B | E | Q INSERT INTO t (k) VALUES (2) | S"))
		if rows := s.behind.Rows(t, "SELECT k FROM t"); replies.Failed() || len(rows) != 2 {
			t.Fatalf("stored %q after:\n%v", rows, replies)
		}
	})
}
