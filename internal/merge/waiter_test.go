package merge

import "testing"

type absentSession struct{ Session }

func (absentSession) Kick() bool { return false }

func TestStopOutlastsTheStartOfAStatement(t *testing.T) {
	var c Client
	c.waiter.init(nil, absentSession{})
	c.Stop()
	c.Cancel()
	if c.waiter.begin(0, 1); !c.waiter.cancelled.Load() {
		t.Error("the statement may run")
	}
}
