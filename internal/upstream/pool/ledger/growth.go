package ledger

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A new backend costs the server a login, and then a slow first use of every
// table. So when many logins share the budget, one that has a backend mostly waits for it.
const (
	roomyShare     = 8                      // with this many slots for each login, free ones are handed out at once
	growAfter      = 10 * time.Millisecond  // a shorter wait is cheaper than another backend
	convertAfter   = 50 * time.Millisecond  // a backend idle for this long may serve another use of its login
	stuckAfter     = 250 * time.Millisecond // a lease this old may not end soon, so it is not counted on
	coldAfter      = 500 * time.Millisecond // a backend idle for this long is not needed by its login
	rebalanceEvery = time.Second            // how often one that is in use may move to a login that is short
)

// planGrowth decides whether a request that found no idle backend gets another.
func (l *Ledger) planGrowth(r *Request, now time.Time) move {
	q := r.queue
	if l.pacesGrowth(r, now) {
		return move{step: stay}
	}
	caps := l.capsOf(q.group, q.kind)
	if q.finishesPrepared() && q.unserved() { // those who fill the limit may be waiting for it
		caps.database, caps.role = 1, 1
	}
	free := len(l.slots) < l.budget.places() && !caps.reached()
	if l.awaitsLender(r, free, now) {
		return move{step: stay}
	}
	if free && q.kind.ServesClients() && l.exceedsPart(q.group, 1) { // another node may need the place
		if victim := l.cheapest(func(s *Slot) bool { return looksUpOnly(s) && r.mayConvert(s) && !s.witnesses() }); victim != nil {
			return replace(victim)
		}
	}
	if free && q.kind != backend.Own && len(l.groups)*roomyShare <= l.budget.size {
		return move{step: open}
	}
	if !free && q.class == Lookup && l.crowdsOutLookups() && !l.full.recent(now) {
		return move{step: open}
	}
	if !caps.reached() && l.probesFull(r, now) {
		return move{step: open}
	}
	return l.planScarce(r, caps, free, now)
}

// crowdsOutLookups reports whether other uses fill the budget, so that logins and the health check need a backend
// beyond it. They leave those a place otherwise, so this happens only after the budget has shrunk.
func (l *Ledger) crowdsOutLookups() bool {
	taken := func(s *Slot) bool { return s.charged && s.queue.class != Lookup }
	return l.count(taken) >= l.budget.places() && l.count(func(s *Slot) bool { return !taken(s) && s.state != Closing }) == 0
}

// supply is the backends of a login that could serve a queue once they are free.
type supply struct{ coming, stuck int }

func (q *queue) supply(now time.Time) (own supply) {
	if q.kind == backend.Internal {
		return supply{}
	}
	for _, s := range q.group.slots {
		switch {
		case s.kind != q.kind || s.startup != q.startup || s.defaults != nil && !q.starts(s):
		case s.state == Idle:
			return supply{} // it does not suit, and the others may not either
		case s.state == Dialing || s.Returns() && now.Sub(s.since) < stuckAfter:
			own.coming++
		case s.Returns():
			own.stuck++
		}
	}
	return own
}

// share is a login's part of a class's limit, by its part of the requests that wait for that kind of backend.
func (l *Ledger) share(q *queue) int {
	own, all := 0, 0
	for _, other := range l.window.queues {
		if other.kind == q.kind {
			all += other.requests.Len()
			if other.group == q.group {
				own += other.requests.Len()
			}
		}
	}
	return l.budget.limit(q.class) * own / all
}

// caps says how near a login is to the limits of its database and its role.
type caps struct {
	of             Key
	database, role int // how many more backends each allows
}

func (l *Ledger) capsOf(g *Group, kind backend.Kind) caps {
	left := func(limit int, counts func(Key) bool) int {
		if limit == 0 || !kind.ServesClients() {
			return 1
		}
		return limit - l.count(func(s *Slot) bool { return s.kind.ServesClients() && counts(s.group.key) })
	}
	server := g.serverLimits()
	return caps{
		of:       g.key,
		database: left(l.ceding(g, l.limits.OfDatabase(g.key.Database), server[1]), func(k Key) bool { return k.Database == g.key.Database }),
		role:     left(l.ceding(g, l.limits.OfRole(g.key.User), server[0]), func(k Key) bool { return k.User == g.key.User }),
	}
}

func (c caps) reached() bool { return min(c.database, c.role) <= 0 }

func (c caps) exceeded() bool { return min(c.database, c.role) < 0 }

// frees reports whether the login could have a backend in s's place.
func (c caps) frees(s *Slot) bool {
	return !c.reached() || s.kind.ServesClients() &&
		(c.database > 0 || s.group.key.Database == c.of.Database) && (c.role > 0 || s.group.key.User == c.of.User)
}
