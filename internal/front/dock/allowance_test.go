package dock

import (
	"testing"
	"time"
)

// drain returns how long a backlog takes, and the most replies that leave in one tick.
func drain(a *allowance, replies int) (took time.Duration, most int) {
	for began := a.at; ; took += spreadTick {
		n := a.take(replies, began+took)
		if most, replies = max(most, n), replies-n; replies == 0 {
			return took, most
		}
	}
}

func TestBurstIsSpreadAndSoonOver(t *testing.T) {
	if took, _ := drain(new(allowance), burst); took != 0 {
		t.Errorf("a usual flush's replies have taken %v", took)
	}
	if took, most := drain(new(allowance), 13_000); took < 100*time.Millisecond || took > 250*time.Millisecond || most > burst {
		t.Errorf("a backlog has taken %v, with up to %d replies at once", took, most)
	}
}

func TestSteadyLoadIsNeverHeld(t *testing.T) {
	var a allowance
	drain(&a, 100_000)
	for range 1000 { // 300,000 a second, in flushes of 300
		if n := a.take(300, a.at+time.Millisecond); n != 300 && a.at > time.Second {
			t.Fatalf("at %v, only %d replies may leave", a.at, n)
		}
	}
}
