package ledger

import (
	"math"
	"time"
)

// A new backend takes the server as long as a hundred statements do on a warm one. If every request that waited meanwhile
// opened another, the server would do little else for seconds. See journal/busy-backends.md.

const (
	warmAfter       = 100 * time.Millisecond // a dial or a first lease that takes longer is waiting for something
	coldAtOnce      = 2
	warmForEachMore = 4
	// While its backends come back, a queue gets another only once it has been short of one for about as long as that costs the server.
	// All nodes meet the same stall, so each pays for all.
	backendPrice, highestPrice = 20 * time.Millisecond, 500 * time.Millisecond
	shortageFades              = 5 * time.Second
)

// pacesGrowth reports whether it is too soon for another backend.
func (l *Ledger) pacesGrowth(r *Request, now time.Time) bool {
	q := r.queue
	unpaced := r.Fresh || q.pins || !q.kind.ServesClients() || q.finishesPrepared()
	k := q.kin(now)
	switch {
	case l.awaitsOwn(r, k, now), !unpaced && !q.waits() && (l.sitsOutStall(q, now) || l.leavesPlaceToTrials(r, k, now)):
		return true
	case q.class != Flush && k.lasting && now.Sub(q.group.returned) >= warmAfter:
		// None comes back, so they wait for a lock, their clients or long queries, and must hold up nobody else.
		return !unpaced && k.dials >= coldAtOnce+k.cold+k.warm-k.dials
	case q.class == Session && q.leases >= l.config.Busy &&
		l.count(func(s *Slot) bool { return s.LogsIn() && s.group == q.group }) >= coldAtOnce:
		return true
	case unpaced:
		return false
	}
	price := backendPrice
	if q.class != Flush && k.young > 1 { // with only one, each slow statement would hold up the others
		price = min(time.Duration(l.limits.Nodes)*price, highestPrice)
	}
	if k.turning && k.young > k.old && q.shortage.lasted(now) < price {
		return true
	}
	if l.delay.isMinor(q, now) {
		k.competing = 0
	}
	return k.young+k.old > 0 && k.cold >= coldAtOnce+k.warm/warmForEachMore || l.strain.holds(k, l.config.Busy, now) || l.wouldOnlyWait(r, k, now)
}

// shortage is the time for which a queue has lately had requests waiting, since it last got a new backend.
type shortage struct {
	past         time.Duration
	began, ended time.Time // the present wait, and the last
}

func (s *shortage) lasted(now time.Time) time.Duration { return s.past + now.Sub(s.began) }

func (s *shortage) begin(now time.Time) {
	s.past = time.Duration(float64(s.past) * math.Exp(-max(0, now.Sub(s.ended).Seconds())/shortageFades.Seconds()))
	s.began = now
}

func (s *shortage) end(now time.Time) { s.past, s.ended = s.lasted(now), now }

// leaseTimes follows how long a queue's brief leases take, in seconds.
type leaseTimes struct{ least, mean float64 }

func (t *leaseTimes) note(took time.Duration) {
	const rise, smoothing = 1.002, 16
	if t.mean == 0 {
		t.least, t.mean = took.Seconds(), took.Seconds()
	}
	t.least, t.mean = min(took.Seconds(), t.least*rise), t.mean+(took.Seconds()-t.mean)/smoothing
}

// queueing returns the part of a lease that may be a wait for the server's processors. Where even the quickest takes
// long, as to a distant server, they mostly wait for something else, and more of them gain in any case.
func (t leaseTimes) queueing() float64 {
	const trips = 6 // of a transaction
	if t.mean == 0 {
		return 1
	}
	return max(0, 1-trips*t.least/t.mean)
}

// kin counts a login's backends of one kind that are being opened or will come back, whichever use has them now.
type kin struct {
	cold, warm int
	brief      int
	competing  float64 // for the server's processors
	dials      int     // but for those that hang
	overdue    bool    // one of those
	lasting    bool    // a lease has taken warmAfter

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
		if unsuited = unsuited || serves && s.state == Idle; !s.LogsIn() && !s.Returns() || s.Pinned() {
			continue
		}
		cold := s.cold && age < warmAfter
		k.cold, k.warm, k.brief = k.cold+one(cold), k.warm+one(!cold), k.brief+one(age < briefLease)
		k.lasting = k.lasting || s.Out() && age >= warmAfter
		if s.LogsIn() && age < longestStrain {
			quickest := q.group.quickest.took
			k.dials, k.overdue = k.dials+1, k.overdue || quickest > 0 && age > slowLogin*quickest
		}
		if serves {
			k.young, k.old = k.young+one(age < longestStrain), k.old+one(age >= longestStrain)
			k.turning = k.turning || !s.cold && age < stuckAfter
		}
	}
	if unsuited && q.leases == 0 { // an idle one has not suited it, so the others may not either
		return kin{}
	}
	k.competing = float64(k.brief) * q.times.queueing()
	return k
}
