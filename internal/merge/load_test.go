package merge

import (
	"testing"
	"time"
)

func TestLoadFollowsTheServersCountOrElseTheNodesOwn(t *testing.T) {
	const own = 1000
	for name, c := range map[string]struct{ first, step, want int64 }{
		"other nodes too": {first: 5, step: 16 * own, want: 16 * own},
		"statistics off":  {first: 5, want: own},
		"no answer":       {want: own},
		"count reset":     {first: 1 << 40, step: -own, want: own},
	} {
		var l load
		for i := range int64(20) {
			l.own.Add(own)
			l.record(time.Duration(i+1)*time.Second, c.first+i*c.step)
		}
		if got := l.rate.Load(); got < c.want-2 || got > c.want {
			t.Errorf("%s: %d rows a second, want %d", name, got, c.want)
		}
	}
}
