package merge

import (
	"math"
	"testing"
	"time"
)

func TestShareFollowsTheServersCountOrElseIsWhole(t *testing.T) {
	const own = 1000
	for name, c := range map[string]struct {
		first, step int64
		want        float64
	}{
		"other nodes too": {first: 5, step: 16 * own, want: 1.0 / 16},
		"a bulk load":     {first: 5, step: 1 << 30, want: minShare},
		"statistics off":  {first: 5, want: 1},
		"count reset":     {first: 1 << 40, step: -own, want: 1},
	} {
		var l load
		l.init(&model{flushing: make(chan struct{}, 6)})
		for i := range int64(20) {
			l.own.Add(own)
			l.record(time.Duration(i+1)*time.Second, reading{written: c.first + i*c.step})
		}
		if got := l.share(); math.Abs(got-c.want) > 1e-6 {
			t.Errorf("%s: a share of %g, want %g", name, got, c.want)
		}
	}
}

func TestBusyServerIsNotTakenForAFarOne(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		trips   []time.Duration
		network time.Duration
		near    bool
	}{
		"near":           {[]time.Duration{ms / 10, ms / 5}, ms / 50, true},
		"near, but busy": {[]time.Duration{18 * ms, 120 * ms, 50 * ms, 28 * ms}, ms / 50, true},
		"far":            {[]time.Duration{3 * ms, 20 * ms}, 3 * ms, false},
		"behind a relay": {[]time.Duration{3 * ms, 4 * ms}, ms / 50, false},
	} {
		var l load
		for i := range 20 {
			l.roundTrip.store(l.trips.record(c.trips[i%len(c.trips)], c.network))
		}
		if l.isNear(100, 0) != c.near {
			t.Errorf("%s: the round trip is taken to be %v", name, l.roundTrip.load())
		}
	}
}

func TestNodeThatIsBehindKeepsItsRoom(t *testing.T) {
	const nodes, connections, own = 100, 400, 1000
	const equal = connections * usualLocks / 2 / nodes
	for name, c := range map[string]struct {
		all         int64
		gap         time.Duration // between its readings
		least, most int64
	}{
		"just under an equal share": {all: (nodes + 2) * own, gap: time.Second / 2, least: equal * 95 / 100, most: equal},
		"it waits for tickets":      {all: nodes * own, gap: longestBorrowing, least: equal - 1, most: equal},
		"an old share is no more":   {all: 2 * own, gap: longestBorrowing, least: equal - 1, most: equal},
		"a share that is too old":   {all: nodes * own, gap: time.Minute, least: usualLocks, most: usualLocks},
	} {
		l, m := load{connections: connections}, &model{database: &database{engines: nodes}, flushing: make(chan struct{}, 1)}
		l.init(m)
		for i := range int64(20) {
			l.own.Add(own)
			l.record(time.Duration(i+1)*c.gap, reading{written: 1 + i*c.all})
		}
		if l.fit(m, 21*c.gap); l.maxClaims.Load() < c.least || l.maxClaims.Load() > c.most {
			t.Errorf("%s: room for %d claims, want %d to %d", name, l.maxClaims.Load(), c.least, c.most)
		}
	}
}
