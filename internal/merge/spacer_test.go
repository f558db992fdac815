package merge

import (
	"testing"
	"time"
)

func TestSpacedInsertsStartApartAndCatchUp(t *testing.T) {
	const apart, stall = 5 * time.Millisecond, time.Second
	var s spacer
	var last, arrived time.Duration
	for arrived < 5*stall {
		arrived += apart
		starts := s.next(arrived, max(arrived, stall))
		if starts-last < time.Millisecond {
			t.Fatalf("inserts start at %v and %v", last, starts)
		}
		last = starts
	}
	if last != arrived {
		t.Errorf("an insert that came at %v starts only at %v", arrived, last)
	}
}
