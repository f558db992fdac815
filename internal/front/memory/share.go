package memory

import (
	"container/list"
	"slices"
)

// share is the part of a Budget for one size of message. Budget.mu guards it, so no step may cost more for a longer queue:
// holders need that lock to give their room back.
type share struct {
	size, used int
	waiting    int
	holders    map[*Account]struct{}
	tenants    map[Tenant]*tenant // those that hold or wait
	turns      list.List          // those with a lane, the next first
	lanes      map[route]*lane
	growing    []*Account // holders that wait for more
	overdrawn  *Account   // the holder that may grow past size

	// See bypass.go.
	bypass    *bypass
	main      *share // of a bypass, which also sums what each table and database holds
	tables    map[table]int
	databases map[string]int
}

// tenant is one Tenant's part in a share.
type tenant struct {
	used    int
	lanes   list.List     // the next first
	inTurns *list.Element // while it has a lane
}

func newShare(size int) *share {
	return &share{size: size, holders: map[*Account]struct{}{}, tenants: map[Tenant]*tenant{}, lanes: map[route]*lane{}}
}

func (s *share) join(a *Account) {
	if s.tenants[a.key] == nil {
		s.tenants[a.key] = new(tenant)
	}
	a.share, a.tenant = s, s.tenants[a.key]
}

// enqueue puts a in line for a.wants bytes.
func (s *share) enqueue(a *Account) {
	s.waiting++
	a.turn = make(chan struct{})
	switch {
	case a == s.overdrawn:
		s.growing = slices.Insert(s.growing, 0, a)
	case a.held > 0:
		s.growing = append(s.growing, a)
	default:
		s.line(a, false)
	}
}

// dequeue ends a's wait.
func (s *share) dequeue(a *Account) {
	if a.lane != nil {
		s.unline(a)
	} else {
		s.growing = slices.DeleteFunc(s.growing, func(other *Account) bool { return other == a })
	}
	s.waiting--
	close(a.turn)
	a.turn = nil
}

// next returns the waiter whose turn it is, or nil.
func (s *share) next() *Account {
	if len(s.growing) > 0 {
		return s.growing[0]
	}
	for e := s.turns.Front(); e != nil; e = e.Next() { // it passes only tenants that hold
		t := e.Value.(*tenant)
		// A quarter is left to the others, since a tenant's rows may all wait for one lock.
		if a := t.lanes.Front().Value.(*lane).first(); t.used == 0 || t.used+a.wants <= s.size-s.size/4 {
			return a
		}
	}
	return nil
}

// serve grants what it can, after a change on a route.
func (s *share) serve(changed route) {
	if s.serveQueue(); s.bypass != nil {
		s.bypass.tryLanes(mostTries)
		s.bypass.tryRoute(changed)
		s.serveQueue() // the one in the way may have taken the bypass
	}
}

func (s *share) serveQueue() {
	for a := s.next(); a != nil; a = s.next() {
		switch {
		case s.used == a.held || s.used-a.held+a.wants <= s.size:
		case a.held > 0 && (s.overdrawn == nil || s.overdrawn == a):
			s.overdrawn = a
		default:
			return
		}
		s.dequeue(a)
		s.resize(a, a.wants)
	}
}

func (s *share) resize(a *Account, held int) {
	s.used += held - a.held
	a.tenant.used += held - a.held
	if s.main != nil {
		add(s.tables, a.table, held-a.held)
		add(s.databases, a.key.Database, held-a.held)
	}
	a.holding.Store(held > 0)
	if a.held = held; held > 0 {
		s.holders[a] = struct{}{}
	} else {
		delete(s.holders, a)
	}
}

// remove is leave, and then gives that room to others.
func (s *share) remove(a *Account) {
	s.leave(a)
	if s.serve(a.route(false)); s.main != nil {
		s.main.serve(a.route(false))
	}
}

// leave ends a's wait and frees what it holds.
func (s *share) leave(a *Account) {
	if a.turn != nil {
		s.dequeue(a)
	}
	if s.overdrawn == a {
		s.overdrawn = nil
	}
	if s.resize(a, 0); a.tenant.used == 0 && a.tenant.lanes.Len() == 0 {
		delete(s.tenants, a.key)
	}
	a.share, a.tenant, a.strikes, a.checks = nil, nil, 0, 0
}
