package ledger

import (
	"math"
	"time"
)

// strain slows the pool's growth while the server is short of processors. All nodes' requests then wait, and if each node
// opened backends for them, the server would spend seconds on warming those up. The signs are a slow login, and the event Overloaded.
type strain struct {
	till time.Time

	at      time.Time     // of the last login
	stretch float64       // the mean time of the last few, in multiples of the quickest
	pause   time.Duration // that follows from it
	nodes   int

	overloadedTill time.Time
	part           int // of overloadedLeases
}

const (
	slowLogin     = 2 // times the quickest
	quickestLasts = time.Hour
	// longestStrain bounds the wait for another backend, which a request may need to end the others' wait for a lock.
	longestStrain = time.Second
	// Logins take as many times longer as there are processes for each core. For each time beyond idleStretch, all nodes together
	// wait saturatedPause before they add a backend to a fair number, and much longer if they have more.
	idleStretch                  = 1.5
	saturatedPause, longestPause = 400 * time.Millisecond, 10 * time.Second
	// All nodes together give an overloaded server so many brief statements of each login and use, but any node two.
	overloadedLeases = 32
)

// quickest is the least time that a role has lately needed to log in to a database. Another may need far more, as for a trigger.
type quickest struct {
	took time.Duration
	at   time.Time
}

func (q *quickest) note(took time.Duration, now time.Time) time.Duration {
	if took < q.took || now.Sub(q.at) > quickestLasts {
		*q = quickest{took, now}
	}
	return q.took
}

// note takes the time of a login. Each of the nodes gets as long for its own as this one was slow.
func (s *strain) note(took, quickest time.Duration, nodes int, now time.Time) {
	if till := now.Add(min((took-slowLogin*quickest)*time.Duration(nodes), longestStrain)); till.After(s.till) {
		s.till = till
	}
	const weight, most = 0.25, 8 // one login may be slow or quick by chance
	stretch := math.Pow(max(1, s.stretch), 1-weight) * math.Pow(min(float64(took)/float64(quickest), most), weight)
	pause := (stretch - idleStretch) * float64(nodes) * float64(saturatedPause)
	s.at, s.stretch, s.pause, s.nodes = now, stretch, time.Duration(min(pause, float64(longestPause))), nodes
}

func (s *strain) noteOverload(nodes int, now time.Time) {
	s.till, s.part = now.Add(longestStrain), max(2, overloadedLeases/nodes)
	s.overloadedTill = s.till
}

// crowds reports whether a queue of clients' statements has its part of an overloaded server. Leases that may not end soon do not count.
func (s *strain) crowds(q *queue, now time.Time) bool {
	if q.leases < s.part || q.pins || q.class != Session && q.class != Replay || !now.Before(s.overloadedTill) {
		return false
	}
	brief := 0
	for _, slot := range q.group.slots {
		brief += one(slot.queue == q && slot.charged && !slot.Pinned() && now.Sub(slot.since) < stuckAfter)
	}
	return brief >= s.part
}

// holds reports whether a queue should make do with the backends that it can count on. The node always may have its part of least.
func (s *strain) holds(k kin, least int, now time.Time) bool {
	switch {
	case k.young <= k.old:
		return false
	case now.Before(s.till), k.overdue, k.dials > 0 && s.stretch > idleStretch:
		return true
	}
	plenty := k.competing / float64(max(2, least/max(1, s.nodes)))
	return k.turning && plenty >= 1 && now.Sub(s.at) < min(time.Duration(float64(s.pause)*plenty*plenty), longestPause)
}
