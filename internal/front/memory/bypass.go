package memory

import "container/list"

// Messages that wait for a locked table keep their room, and can fill a share for as long as the lock lasts. Those for
// other tables then go by its bypass: a quarter as much room again, which has no queue and is otherwise unused.

// bypass is a share's, and is guarded like it.
type bypass struct {
	*share
	stuck   map[table]bool
	hopeful list.List // main's lanes, but for those that have been found stuck since the last check; the next to try first
	tried   int       // how often a lane has been, for tests
}

// mostTries is how many lanes a step tries in vain. Steps take them in turn, and each check tries them all.
const mostTries = 16

func withBypass(size int) *share {
	s := newShare(size)
	s.bypass = &bypass{share: newShare(size / 4), stuck: map[table]bool{}}
	s.bypass.main, s.bypass.tables, s.bypass.databases = s, map[table]int{}, map[string]int{}
	return s
}

func (by *bypass) hope(l *lane) {
	if l.inHopeful == nil {
		l.inHopeful = by.hopeful.PushBack(l)
	}
}

func (by *bypass) despair(l *lane) {
	if l.inHopeful != nil {
		by.hopeful.Remove(l.inHopeful)
		l.inHopeful = nil
	}
}

// noteStuck finds the tables of the holders that were in the way at the last check too.
func (s *share) noteStuck() {
	by := s.bypass
	if clear(by.stuck); s.waiting == 0 {
		return
	}
	for a := range s.holders {
		if a.checks++; a.checks > 1 {
			by.stuck[a.table] = true
		}
	}
	for _, l := range s.lanes {
		by.hope(l)
	}
	by.tryLanes(len(s.lanes))
	s.serveQueue()
}

// tryLanes grants what it can, one message from each lane in turn, until n have given none.
func (by *bypass) tryLanes(n int) {
	for vain := 0; len(by.stuck) > 0 && n > 0 && vain < by.hopeful.Len(); {
		l := by.hopeful.Front().Value.(*lane)
		by.hopeful.MoveToBack(l.inHopeful)
		if by.try(l) {
			continue
		}
		if n--; l.inHopeful != nil {
			vain++
		}
	}
}

// tryRoute grants what it can to a route on which something has changed, so that this need not await its turn.
func (by *bypass) tryRoute(r route) {
	for len(by.stuck) > 0 && by.main.lanes[r] != nil && by.try(by.main.lanes[r]) {
	}
}

// try reports whether it has granted the first of a lane. That may get stuck too, so no table, login or database may take all the room.
func (by *bypass) try(l *lane) bool {
	if by.tried++; by.stuck[l.table] && !l.hurried {
		by.despair(l)
		return false
	}
	a, login := l.first(), 0
	if t := by.tenants[a.key]; t != nil {
		login = t.used
	}
	fits := func(used, eighths int) bool { return used == 0 || used+a.wants <= by.size/8*eighths }
	if !fits(by.tables[a.table], 1) || !fits(login, 4) || !fits(by.databases[a.key.Database], 6) || !fits(by.used, 8) {
		return false
	}
	by.main.leave(a)
	by.join(a)
	by.resize(a, a.wants)
	return true
}

// add changes a sum, and keeps none that is zero.
func add[K comparable](sums map[K]int, key K, n int) {
	if sums[key] += n; sums[key] == 0 {
		delete(sums, key)
	}
}
