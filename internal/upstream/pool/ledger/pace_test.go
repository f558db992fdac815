package ledger

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

func TestBriefWaitsAddUpToABackend(t *testing.T) {
	c := newScene(100)
	q := c.queue("shop", "web", Session)
	c.leases(q, 2)
	r := c.asks(q, start)
	c.expect(t, start.Add(backendPrice/2), nil, stay)
	c.expect(t, start.Add(backendPrice), r, open)

	q.shortage.end(start.Add(backendPrice * 3 / 4))
	q.shortage.begin(start.Add(backendPrice))
	c.expect(t, start.Add(backendPrice), nil, stay)
	c.expect(t, start.Add(backendPrice*3/2), r, open)
}

func TestOtherUsesOfALoginWaitForItsColdBackends(t *testing.T) {
	c := newScene(100)
	c.leases(c.queue("shop", "web", Session), 2)
	c.slots[0].cold, c.slots[1].cold = true, true
	r := c.asks(c.queue("shop", "web", Replay), start)
	c.expect(t, start, nil, stay)
	c.expect(t, start.Add(warmAfter), r, open)
}

func TestSaturatedServerGetsANewBackendOnlyNowAndThen(t *testing.T) {
	const ms = time.Millisecond
	slow, quick := slices.Repeat([]time.Duration{60 * ms}, 4), slices.Repeat([]time.Duration{10 * ms}, 4)
	for name, c := range map[string]struct {
		logins   []time.Duration
		ago, age time.Duration
		leases   int
		holds    bool
	}{
		"slow logins":                  {slow, 500 * ms, ms, 16, true},
		"after the pause":              {slow, 2000 * ms, ms, 16, false},
		"which many backends lengthen": {slow, 2000 * ms, ms, 32, true},
		"one slow by chance":           {slices.Concat(quick, slow[:1]), 500 * ms, ms, 16, false},
		"one quick by chance":          {slices.Concat(slow, quick[:1]), 300 * ms, ms, 16, true},
		"a server that recovered":      {slices.Concat(slow, quick, quick), 100 * ms, ms, 16, false},
		"few backends":                 {slow, 500 * ms, ms, 15, false},
		"transactions that wait":       {slow, 500 * ms, briefLease, 16, false},
	} {
		s, now := newScene(100), start.Add(c.age)
		q := s.queue("shop", "web", Session)
		s.leases(q, c.leases)
		for _, took := range c.logins {
			s.strain.note(took, 10*ms, 1, now.Add(-c.ago))
		}
		if s.pacesGrowth(s.asks(q, now.Add(-time.Second)), now) != c.holds {
			t.Errorf("%s: want it to be held back: %t", name, c.holds)
		}
	}
}

func TestFullServerGetsNoBackendBeyondAFairNumber(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		own, others                     int // leases with the queue's startup parameters, and with other ones
		ago, age, took, dialled, waited time.Duration
		holds                           bool
	}{
		"a fair number":              {own: 8, others: 8, took: 5 * ms, holds: true},
		"a server that was full":     {own: 8, others: 8, ago: longestStrain},
		"after the pause":            {own: 8, others: 8, dialled: delayedPause},
		"few backends":               {own: 7, others: 8},
		"transactions that wait":     {own: 8, others: 8, age: briefLease},
		"a short queue":              {own: 2, others: 2, waited: 10 * ms, holds: true},
		"slow commits":               {own: 8, others: 8, took: 20 * ms},
		"others have got most of it": {own: 4, others: 12},
	} {
		s, now := newScene(100), start.Add(c.age)
		q := s.queue("shop", "web", Session)
		other := q.use
		other.startup = q.startup.With(settings.Set{}.With("TimeZone", "UTC"))
		clientsOf(q.group).startups = 2
		s.leases(q, c.own)
		s.leases(q.group.queue(other), c.others)
		for _, slot := range s.slots {
			slot.startup = slot.queue.startup
		}
		s.delay.note(ms, now.Add(-c.ago))
		q.group.dialled = now.Add(-c.dialled)
		q.times.note(c.took)
		r := s.asks(q, now.Add(-time.Second))
		if r.arrived = now.Add(-cmp.Or(c.waited, time.Second)); s.pacesGrowth(r, now) != c.holds {
			t.Errorf("%s: want it to be held back: %t", name, c.holds)
		}
	}
}

func TestOldSlowLoginsDoNotHoldBackLeasesThatWaitForTheDisk(t *testing.T) {
	const ms = time.Millisecond
	for delay, holds := range map[time.Duration]bool{ms / 10: false, ms: false, 3 * ms / 2: true} {
		s := newScene(100)
		q := s.queue("shop", "web", Session)
		s.leases(q, 32)
		q.times = leaseTimes{least: 1e-4, mean: 0.02}
		for range 50 {
			s.strain.note(60*ms, 10*ms, 1, start.Add(-time.Second))
		}
		if s.delay.note(delay, start); s.pacesGrowth(s.asks(q, start.Add(-time.Second)), start) != holds {
			t.Errorf("with waits of %v for a core: want it to be held back: %t", delay, holds)
		}
	}
}

func TestSlowLoginsDoNotHoldBackLeasesThatWaitForTheNetwork(t *testing.T) {
	const ms = time.Millisecond
	for quickest, holds := range map[time.Duration]bool{ms / 10: true, 5 * ms: false} {
		s := newScene(100)
		q := s.queue("shop", "web", Session)
		s.leases(q, 32)
		for range 50 {
			q.times.note(quickest)
			q.times.note(20 * ms)
			s.strain.note(60*ms, 10*ms, 1, start.Add(-time.Second))
		}
		if s.pacesGrowth(s.asks(q, start.Add(-time.Second)), start) != holds {
			t.Errorf("with leases from %v: want it to be held back: %t", quickest, holds)
		}
	}
}

func TestBackendsDoubleWhileNoneComesBack(t *testing.T) {
	const stuck = 20
	c, now := newScene(100), start.Add(warmAfter)
	q := c.queue("shop", "web", Session)
	c.leases(q, 2*stuck)
	for _, s := range c.slots[stuck:] {
		c.redials(s)
		s.cold, s.since = true, now
	}
	c.strain.note(time.Second, time.Millisecond, 16, now)
	r := c.asks(q, now)
	c.expect(t, now, r, open)
	q.group.returned = now
	c.expect(t, now, nil, stay)
}
