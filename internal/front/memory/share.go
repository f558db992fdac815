package memory

import "slices"

// share is the part of a Budget for one size of message. Budget.mu guards it.
type share struct {
	size, used int
	waiting    int
	holders    map[*Account]struct{}
	tenants    map[Tenant]*tenant // those that hold or wait
	turns      []*tenant          // those with a queue, the next first
	growing    []*Account         // holders that wait for more
	overdrawn  *Account           // the holder that may grow past size

	// See bypass.go.
	bypass, main *share
	stuck        map[table]bool
}

// tenant is one Tenant's part in a share.
type tenant struct {
	used  int
	queue []*Account // that hold nothing, in order of arrival
}

func newShare(size int) *share {
	return &share{size: size, holders: map[*Account]struct{}{}, tenants: map[Tenant]*tenant{}}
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
	switch t := a.tenant; {
	case a == s.overdrawn:
		s.growing = slices.Insert(s.growing, 0, a)
	case a.held > 0:
		s.growing = append(s.growing, a)
	default:
		if t.queue = append(t.queue, a); len(t.queue) == 1 {
			s.turns = append(s.turns, t)
		}
	}
}

// dequeue ends a's wait, and sends its tenant to the back.
func (s *share) dequeue(a *Account) {
	if t := a.tenant; a.held > 0 {
		s.growing = without(s.growing, a)
	} else {
		t.queue, s.turns = without(t.queue, a), without(s.turns, t)
		if len(t.queue) > 0 {
			s.turns = append(s.turns, t)
		}
	}
	s.waiting--
	close(a.turn)
	a.turn = nil
}

func without[T comparable](list []T, item T) []T {
	i := slices.Index(list, item)
	if i == 0 { // the usual case, which must not move a long queue
		clear(list[:1])
		return list[1:]
	}
	return slices.Delete(list, i, i+1)
}

// next returns the waiter whose turn it is, or nil.
func (s *share) next() *Account {
	if len(s.growing) > 0 {
		return s.growing[0]
	}
	for _, t := range s.turns {
		// A quarter is left to the others, since a tenant's rows may all wait for one lock.
		if a := t.queue[0]; t.used == 0 || t.used+a.wants <= s.size-s.size/4 {
			return a
		}
	}
	return nil
}

// serve grants what it can.
func (s *share) serve() {
	defer s.serveBypass()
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
	if s.serve(); s.main != nil {
		s.main.serve()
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
	if s.resize(a, 0); a.tenant.used == 0 && len(a.tenant.queue) == 0 {
		delete(s.tenants, a.key)
	}
	a.share, a.tenant, a.strikes, a.checks, a.hurried = nil, nil, 0, 0, false
}
