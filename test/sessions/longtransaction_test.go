package sessions

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each of its statements has a word of its own, and so a verdict.
func TestLongTransactionKeepsBoundedMemory(t *testing.T) {
	t.Parallel()
	const rounds, each, most = 45, 500, 64 << 20
	s := bareStage(t, harness.Newest(t), "--pprof")
	c := s.proxied.Dial(t)
	c.MustQuery(t, "BEGIN")
	for round := range rounds {
		var step harness.Step
		for n := range each {
			for _, sql := range []string{"SAVEPOINT s%d", "SELECT 1 AS a%d FROM keyless", "RELEASE s%d"} {
				step = append(step, harness.Query(fmt.Sprintf(sql, round*each+n))...)
			}
		}
		if replies := c.Do(step); replies.Failed() {
			t.Fatal(replies.Lines("ErrorResponse"))
		}
	}
	if heap := s.proxy.LiveHeap(t); heap > most {
		t.Errorf("the heap has %d bytes", heap)
	}
	c.MustQuery(t, "SELECT set_secret('kept'), draw(); COMMIT")
	expectValues(t, c, "SELECT current_setting('app.secret'), lastval()", "kept|100")
}
