package flush

import "testing"

func TestOffsetFollowsTheQuickestTrip(t *testing.T) {
	var o Offset
	for _, trip := range []struct {
		what                  string
		least, most, at, want int64
	}{
		{"the first", 900, 1500, 1, 1500},
		{"a quicker one", 990, 1010, 1, 1010},
		{"one to a stopped server", 990, 5_000_000, 1, 1010},
		{"a slow one after a second of drift", 500, 9000, 1_000_001, 1510},
		{"one that is answered late", -9000, 1200, 1_000_001, 1200},
		{"the clock is set forward", 70_000, 70_100, 1_000_001, 70_100},
		{"and back", 900, 1100, 1_000_001, 1100},
	} {
		if got := o.narrow(trip.least, trip.most, trip.at); got != trip.want {
			t.Errorf("%s: got %d, want %d", trip.what, got, trip.want)
		}
	}
}
