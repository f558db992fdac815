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
