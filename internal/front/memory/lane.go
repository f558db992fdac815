package memory

import "container/list"

// table is what a message writes, as far as its start shows.
type table struct{ database, name string }

// route is what decides, beside its size, when a message gets room.
type route struct {
	tenant  Tenant
	table   table
	hurried bool
}

func (a *Account) route(hurried bool) route { return route{a.key, a.table, hurried} }

// lane has the waiters of one route that hold nothing. Only its first is ever looked at, so a backlog costs no more than one message.
type lane struct {
	route
	queue     list.List     // of *Account, in order of arrival
	inTenant  *list.Element // in tenant.lanes
	inHopeful *list.Element // in bypass.hopeful, or nil
}

func (l *lane) first() *Account { return l.queue.Front().Value.(*Account) }

// line puts a at the back of its lane.
func (s *share) line(a *Account, hurried bool) {
	r, t := a.route(hurried), a.tenant
	if a.lane = s.lanes[r]; a.lane == nil {
		a.lane = &lane{route: r}
		s.lanes[r] = a.lane
		if a.lane.inTenant = t.lanes.PushBack(a.lane); t.lanes.Len() == 1 {
			t.inTurns = s.turns.PushBack(t)
		}
		if s.bypass != nil {
			s.bypass.hope(a.lane)
		}
	}
	a.inLane = a.lane.queue.PushBack(a)
}

// unline takes a out of its lane, and sends that and its tenant to the back.
func (s *share) unline(a *Account) {
	l, t := a.lane, a.tenant
	l.queue.Remove(a.inLane)
	a.lane, a.inLane = nil, nil
	t.lanes.MoveToBack(l.inTenant)
	if s.turns.MoveToBack(t.inTurns); l.queue.Len() > 0 {
		return
	}
	delete(s.lanes, l.route)
	if t.lanes.Remove(l.inTenant); t.lanes.Len() == 0 {
		s.turns.Remove(t.inTurns)
	}
	if s.bypass != nil {
		s.bypass.despair(l)
	}
}
