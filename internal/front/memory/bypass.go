package memory

import "slices"

// Messages that wait for a locked table keep their room, and can fill a share for as long as the lock lasts. Those for
// other tables then go by its bypass: a quarter as much room again, which has no queue and is otherwise unused.

// table is what a message writes, as far as its start shows.
type table struct{ database, name string }

func withBypass(size int) *share {
	s := newShare(size)
	s.bypass, s.stuck = newShare(size/4), map[table]bool{}
	s.bypass.main = s
	return s
}

// noteStuck finds the tables of the holders that were in the way at the last check too.
func (s *share) noteStuck() {
	if clear(s.stuck); s.waiting == 0 {
		return
	}
	for a := range s.holders {
		if a.checks++; a.checks > 1 {
			s.stuck[a.table] = true
		}
	}
	s.serve()
}

// serveBypass grants what it can there. Any of those may get stuck too, so no table, login or database may take all of it.
func (s *share) serveBypass() {
	if len(s.stuck) == 0 {
		return
	}
	by, tables, logins, databases := s.bypass, map[table]int{}, map[Tenant]int{}, map[string]int{}
	count := func(a *Account) {
		tables[a.table] += a.held
		logins[a.key] += a.held
		databases[a.key.Database] += a.held
	}
	for a := range by.holders {
		count(a)
	}
	for _, t := range slices.Clone(s.turns) {
		for _, a := range slices.Clone(t.queue) {
			fits := func(used, eighths int) bool { return used == 0 || used+a.wants <= by.size/8*eighths }
			if (!s.stuck[a.table] || a.hurried) && fits(tables[a.table], 1) && fits(logins[a.key], 4) && fits(databases[a.key.Database], 6) && fits(by.used, 8) {
				s.leave(a)
				by.join(a)
				by.resize(a, a.wants)
				count(a)
			}
		}
	}
}
