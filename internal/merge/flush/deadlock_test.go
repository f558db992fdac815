package flush

import (
	"testing"
	"time"
)

func TestManyLocksAreSeldomLookedAt(t *testing.T) {
	for locks, rest := range map[int]time.Duration{1000: lookLasts, 300_000: 15 * time.Second} {
		if l := (&look{locks: locks}); l.isDue(rest-1) || !l.isDue(rest) {
			t.Errorf("with %d locks, want a look every %v", locks, rest)
		}
	}
}

func TestShortDeadlockTimeoutHasMoreLooks(t *testing.T) {
	if l := (&look{timeout: 200 * time.Millisecond, longest: 80 * time.Millisecond}); !l.isDue(40 * time.Millisecond) {
		t.Error("a session could get near its check unseen")
	}
}

// A flush may wait for two fifths of deadlock_timeout, so no session may get further than three fifths unseen.
func TestLookLastsUntilASessionCouldBeNearItsCheck(t *testing.T) {
	for _, timeout := range []time.Duration{50 * time.Millisecond, time.Second} {
		for longest := time.Duration(0); longest <= timeout*2/5; longest += timeout / 10 {
			if l, last := (&look{timeout: timeout, longest: longest}), timeout*3/5-longest; l.isDue(last-1) || !l.isDue(last) {
				t.Errorf("with a timeout of %v and a wait of %v, want the next look after %v", timeout, longest, last)
			}
		}
	}
}
