package merge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSpacedInsertsStartApartAndCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const apart, stall = 5 * time.Millisecond, time.Second
		var s spacer
		var last, arrived time.Duration
		began := time.Now()
		now := func() time.Duration { return time.Since(began) }
		for ; arrived < 5*stall; last = now() {
			arrived += apart
			time.Sleep(max(arrived, stall) - now())
			if s.wait(arrived, now); now()-last < time.Millisecond {
				t.Fatalf("inserts start at %v and %v", last, now())
			}
		}
		if last != arrived {
			t.Errorf("an insert that came at %v starts only at %v", arrived, last)
		}
	})
}
