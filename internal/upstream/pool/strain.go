package pool

import "time"

// strain slows the pool's growth while the server is short of processors. All nodes' requests then wait, and if each node
// opened backends for them, the server would spend seconds on warming those up. The signs are a slow login, and NoteStrain.
type strain struct {
	quickest   time.Duration // login
	quickestAt time.Time
	till       time.Time

	// Of the last login:
	at     time.Time
	excess float64       // of its time over slowLogin, in multiples of the quickest
	pause  time.Duration // that follows from it
	nodes  int

	overloadedTill time.Time
	part           int // of overloadedLeases
}

const (
	slowLogin     = 2 // times the quickest
	quickestLasts = time.Hour
	// longestStrain bounds the wait for another backend, which a request may need to end the others' wait for a lock.
	longestStrain = time.Second
	// Logins take as many times longer as there are processes for each core. For each time beyond slowLogin, all nodes together
	// wait saturatedPause before they add a backend to a fair number, and longer in proportion if they have more.
	saturatedPause, longestPause = 250 * time.Millisecond, 5 * time.Second
	// All nodes together give an overloaded server so many brief statements of each login and use, but any node two.
	overloadedLeases = 32
)

// note takes the time of a login. Each of the nodes gets as long for its own as this one was slow.
func (s *strain) note(took time.Duration, nodes int, now time.Time) {
	if took < s.quickest || now.Sub(s.quickestAt) > quickestLasts {
		s.quickest, s.quickestAt = took, now
	}
	if till := now.Add(min((took-slowLogin*s.quickest)*time.Duration(nodes), longestStrain)); till.After(s.till) {
		s.till = till
	}
	excess := float64(took)/float64(s.quickest) - slowLogin
	pause := min(excess, s.excess) * float64(nodes) * float64(saturatedPause) // one slow login may be chance
	s.at, s.excess, s.pause, s.nodes = now, excess, time.Duration(min(pause, float64(longestPause))), nodes
}

// NoteStrain says that the server has more work than it can do just now.
func (p *Pool) NoteStrain() {
	p.mu.Lock()
	defer p.unlock()
	p.strain.noteOverload(p.nodes(), time.Now())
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
		brief += one(slot.queue == q && slot.charged && !slot.pinned && now.Sub(slot.since) < stuckAfter)
	}
	return brief >= s.part
}

// holds reports whether a queue should make do with the backends that it can count on. The node always may have its part of least.
func (s *strain) holds(k kin, least int, now time.Time) bool {
	switch {
	case k.young <= k.old:
		return false
	case now.Before(s.till), k.dials > 0 && (s.excess > 0 || s.quickest > 0 && k.longestDial > slowLogin*s.quickest):
		return true
	}
	have, fair := k.cold+k.warm, max(2, least/max(1, s.nodes))
	return k.turning && have >= fair && now.Sub(s.at) < min(s.pause*time.Duration(have)/time.Duration(fair), longestPause)
}
