package pool

// Replays may wait for a lock for as long as its holder likes, so those of one
// table can fill their class's limit. Each table therefore has a lane, and a lane
// with no lease may have one beyond the limit, from what no class has reserved.
// Every locked table after the first then costs one backend, and holds up no other.

// Table identifies the table that a replay writes. The zero Table has no lane.
type Table uint64

// use is what a lease is for.
type use struct {
	class Class
	table Table
}

// lane counts the leases and queued requests of one class for one table.
type lane struct {
	leases, waiting int
}

func (l *lane) starved() bool { return l != nil && l.leases == 0 && l.waiting > 0 }

// lanes holds those that have a lease or a request.
type lanes struct {
	byKey   map[use]*lane
	starved [classes]int // how many have requests and no lease
}

// count adds to the counts of a lane, and returns it.
func (ls *lanes) count(key use, leases, waiting int) *lane {
	if key.table == 0 {
		return nil
	}
	l := ls.byKey[key]
	if l == nil {
		l = new(lane)
		ls.byKey[key] = l
	}
	if l.starved() {
		ls.starved[key.class]--
	}
	l.leases, l.waiting = l.leases+leases, l.waiting+waiting
	if l.starved() {
		ls.starved[key.class]++
	} else if l.leases == 0 {
		delete(ls.byKey, key)
	}
	return l
}

// charge counts a slot's lease, or the dial for it, until refund.
func (p *Pool) charge(s *slot, u use) {
	s.class, s.table = u.class, u.table
	p.budget.leased[s.class]++
	p.lanes.count(u, 1, 0)
}

func (p *Pool) refund(s *slot) {
	p.budget.leased[s.class]--
	p.lanes.count(use{s.class, s.table}, -1, 0)
}

// firstStarved returns q's oldest request whose lane has no lease, or nil.
func (q *queue) firstStarved() *request {
	for e := q.requests.Front(); e != nil; e = e.Next() {
		if r := e.Value.(*request); r.lane.starved() {
			return r
		}
	}
	return nil
}
