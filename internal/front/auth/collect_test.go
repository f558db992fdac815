package auth

import (
	"math"
	"testing"
)

func TestWhenAStormCollects(t *testing.T) {
	for name, c := range map[string]struct {
		used, goal uint64
		want       bool
	}{
		"early":               {1600, 2000, false},
		"before the runtime":  {1680, 2000, true},
		"near a memory limit": {1100, 1100, false},
		"past a memory limit": {1100, 900, false},
		"collection is off":   {1 << 40, math.MaxUint64, false},
	} {
		if got := collectionDue(c.used, 1000, c.goal); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
