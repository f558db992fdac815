package memory

import (
	"math"
	"runtime/debug"
	"testing"
)

func TestBallastShrinksWithTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for limit, want := range map[int64]int{math.MaxInt64: 16 << 20, 1 << 30: 16 << 20, 64 << 20: 2 << 20} {
		if debug.SetMemoryLimit(limit); len(Ballast()) != want {
			t.Errorf("under a limit of %d bytes the ballast has %d, want %d", limit, len(Ballast()), want)
		}
	}
}
