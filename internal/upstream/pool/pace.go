package pool

import "time"

// A new backend takes the server as long as a hundred statements do on a warm one. If every request that waited meanwhile
// opened another, the server would do little else for seconds. See journal/busy-backends.md.

const (
	warmAfter       = 100 * time.Millisecond // a dial or a first lease that takes longer is waiting for something
	coldAtOnce      = 2
	warmForEachMore = 4
)

// pacesGrowth reports whether it is too soon for another backend.
func (l *ledger) pacesGrowth(r *request, now time.Time) bool {
	q := r.queue
	if q.class == Session && q.leases >= l.config.BusyBackends &&
		l.count(func(s *slot) bool { return s.state == dialing && s.group == q.group }) >= coldAtOnce {
		return true
	}
	if r.fresh || q.pins || !q.kind.ServesClients() || q.finishesPrepared() {
		return false
	}
	k := q.kin(now)
	return k.young+k.old > 0 && k.cold >= coldAtOnce+k.warm/warmForEachMore || l.strain.holds(k, l.config.BusyBackends, now)
}

// kin counts a login's backends of one kind that are being opened or will come back, whichever use has them now.
type kin struct {
	cold, warm  int
	dials       int // but for those that hang
	longestDial time.Duration

	// Of those that could serve a given queue:
	young, old int  // an old lease is waiting for something else than a processor
	turning    bool // one has lately gone from one lease to the next
}

func (q *queue) kin(now time.Time) (k kin) {
	unsuited := false
	for _, s := range q.group.slots {
		if s.kind != q.kind {
			continue
		}
		age, serves := now.Sub(s.since), s.startup == q.startup && (s.defaults == nil || q.starts(s))
		if unsuited = unsuited || serves && s.state == idle; s.state != dialing && !s.returns() || s.pinned {
			continue
		}
		cold := s.cold && age < warmAfter
		k.cold, k.warm = k.cold+one(cold), k.warm+one(!cold)
		if s.state == dialing && age < longestStrain {
			k.dials, k.longestDial = k.dials+1, max(k.longestDial, age)
		}
		if serves {
			k.young, k.old = k.young+one(age < longestStrain), k.old+one(age >= longestStrain)
			k.turning = k.turning || !s.cold && age < stuckAfter
		}
	}
	if unsuited && q.leases == 0 { // an idle one has not suited it, so the others may not either
		return kin{}
	}
	return k
}
