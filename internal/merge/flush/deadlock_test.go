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
	if l := (&look{timeout: 200 * time.Millisecond}); !l.isDue(40 * time.Millisecond) {
		t.Error("a session could get near its check unseen")
	}
}
