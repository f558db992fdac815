package merging

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// When the machine stalls, a node rightly merges less. A row waits only a second for its form's study, a flush waits only
// 25 ms for another's lock, and a slow flush makes the next batches smaller. No test can rule that out.
//
// So a demand that rows merge is reported with lacks, and not with Error. If the node's own reports then show a stall, the test
// is played again on a new stage. A wrong answer fails it at once, in any play.
const (
	plays     = 5
	studyWait = time.Second
	slowFlush = `le="0.032"`
)

// lacks reports that less has merged than should have. The test fails unless unstalled finds an excuse.
func (s *stage) lacks(format string, args ...any) {
	s.lacking = append(s.lacking, fmt.Sprintf(format, args...))
}

// unstalled runs test on a new stage, and on another if a stall may have kept it from merging.
func unstalled(t *testing.T, newStage func() *stage, test func(*stage)) {
	t.Helper()
	for play := 1; ; play++ {
		s := newStage()
		began := time.Now()
		if test(s); s.lacking == nil || t.Failed() || play == plays || !s.hasStalled(time.Since(began)) {
			return
		}
		t.Log("after a stall:", strings.Join(s.lacking, "\n"))
		s.lacking = nil
	}
}

// hasStalled reports whether the node has timed a slow flush, or has given up waiting for a study, in a test that took so long.
func (s *stage) hasStalled(took time.Duration) bool {
	m := s.metrics()
	return m.Sum("pgcarpool_flush_seconds_count") > m.Sum("pgcarpool_flush_seconds_bucket", slowFlush) ||
		took >= studyWait && strings.Contains(fmt.Sprint(s.console().Rows(s.t, "SHOW SHAPES")), "not been studied")
}
