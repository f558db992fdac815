package pool

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

type action uint8

const (
	stay   action = iota
	reuse         // take an idle backend
	adapt         // want the custom settings that the victim has had, so that it suits
	open          // dial, or take over the victim if there is one
	refuse        // fail with the refusal
)

type move struct {
	action     action
	victim     *slot
	rebalances bool // the victim is in use, and only idle for the moment
	probes     bool // the dial is to learn whether a fence still stands; if so, the request waits on
	refusal    *backend.Refusal
}

// replace takes over the victim, if there is one.
func replace(victim *slot) move {
	if victim == nil {
		return move{action: stay}
	}
	return move{action: open, victim: victim}
}

// turnAway gives r its login's refusal. If that is older than r, the cause may have gone, so r waits for the next dial.
func (r *request) turnAway() move {
	if g := r.queue.group; !r.arrived.After(g.tried) {
		return move{action: refuse, refusal: g.refusal}
	}
	return move{action: stay}
}

// plan decides what an admitted request can do now.
func (l *ledger) plan(r *request, now time.Time) move {
	g := r.queue.group
	switch {
	case r.awaitsKeeper(now), r.queue.expectsHearer(now) && now.Sub(r.arrived) < lenderPatience:
		return move{action: stay}
	case !r.fresh && l.suitable(r.queue, r.want) != nil:
		return move{action: reuse}
	case !l.outage.AllowsDial(r.queue.kind == backend.Own, r.fresh, now), l.holdsDials(g), l.yields(g, now), r.fresh && g.holdsBack(now):
		return move{action: stay}
	case r.fresh && r.queue.kind == backend.Own && l.outage.Cause == nil && l.full.refused(r): // it only asks whether the server answers
		return move{action: refuse, refusal: l.full.refusal}
	case g.holdsBack(now):
		m, _ := l.planRefused(r, now)
		return m
	case r.queue.defaults != nil && !r.queue.defaults.SameLogin(g.defaults) && !r.fresh: // its name is another role's now
		if m, settled := l.planRefused(r, now); settled {
			return m
		}
	case r.queue.defaults.FencedBy(g.defaults) && !r.fresh:
		if m, settled := l.planRefused(r, now); settled && m.action == stay {
			return l.planProbe(r, now)
		} else if settled {
			return m
		}
		if g.refusing(now) {
			return r.turnAway()
		}
	case g.refusing(now) && !r.fresh:
		if m, settled := l.planRefused(r, now); settled {
			return m
		}
		if !g.limited() {
			return r.turnAway()
		}
	}
	if g.limited() {
		if m, settled := l.planLimited(r, now); settled {
			return m
		}
	}
	return l.planGrowth(r, now)
}

// planRefused is plan for a login that can open no backend, as after its password has expired.
// Its clients share those that it has, of any kind. settled is false if none will serve r.
func (l *ledger) planRefused(r *request, now time.Time) (m move, settled bool) {
	q := r.queue
	if q.supply(now).coming > 0 {
		return move{action: stay}, true
	}
	if victim := l.cheapest(r.mayConvert); victim != nil {
		return replace(victim), true
	}
	// On such a backend another client's custom setting reads as '' in place of NULL. The only other choice is to end the session.
	used := func(s *slot) bool {
		return s.group == q.group && s.kind != backend.Own && q.starts(s) && !s.conn.Suits(r.want) && !q.leaves(s)
	}
	if s := l.cheapest(used); s != nil && !q.group.limited() {
		return move{action: adapt, victim: s}, true
	}
	if q.group.limited() && q.group.has(func(s *slot) bool { return s.state == idle && s.kind == backend.Internal }) {
		return move{}, false // that one can make way
	}
	return move{action: stay}, q.group.has(func(s *slot) bool {
		return (s.kind != backend.Own && s.returns() || s.state == converting) && (q.starts(s) || q.group.limited())
	})
}

// probeInterval is how often a login whose clients wait behind a fence asks whether it has been lifted.
const probeInterval = time.Second

// planProbe is plan for a request that waits behind a fence. Only a dial reads the login's defaults.
// It takes the place of none of the login's backends, which could not be opened again.
func (l *ledger) planProbe(r *request, now time.Time) move {
	g := r.queue.group
	if g.refusing(now) || now.Sub(g.dialled) < probeInterval {
		return move{action: stay}
	}
	m := l.planGrowth(r, now)
	if m.victim != nil && m.victim.group == g {
		return move{action: stay}
	}
	m.probes = true
	return m
}

// planLimited is plan under a role's or database's connection limit, where one
// backend must make way for another. Dials go one at a time: the server counts
// those under way, so that two can make each other fail. settled is false if an ordinary dial is due.
func (l *ledger) planLimited(r *request, now time.Time) (m move, settled bool) {
	g := r.queue.group
	switch {
	case g.has(func(s *slot) bool { return s.state == dialing || s.state == closing }):
		return move{action: stay}, true
	case !g.refusing(now), len(g.slots) == 0 && !g.alone: // or the backends that filled the limit have gone since
		return move{}, false
	case g.contested && (r.fresh || !r.queue.kind.ServesClients()):
		return r.turnAway(), true
	case g.contested: // its client is connected, and it is the node that has given the place away
		return move{action: stay}, true
	}
	// First its own backends, then those that another login can spare, and only then another's last.
	shares := func(s *slot) bool { return g.limits(s) && (!r.gentle || !s.wanted() || !s.isLast()) }
	own := func(s *slot) bool { return s.group == g && shares(s) }
	spare := func(s *slot) bool { return g.limits(s) && (s.group.members.Len() == 0 || !s.isLast()) }
	back := func(s *slot) bool { return s.returns() || s.state == converting }
	victim := cmp.Or(l.cheapest(own), l.cheapest(spare))
	if victim == nil && !g.has(back) {
		victim = l.cheapest(shares)
	}
	if victim != nil {
		return replace(victim), true
	}
	patient := !r.fresh && r.queue.class != Lookup // a connected client waits for any: a pin may be brief, and the refusal may be out of date
	if slices.ContainsFunc(l.slots, func(s *slot) bool { return shares(s) && (patient || back(s)) }) {
		return move{action: stay}, true
	}
	return r.turnAway(), true
}

// limits reports whether s counts against the connection limit that has refused g, and may make way.
// A role's limit spans its databases, and a database's its roles.
func (g *group) limits(s *slot) bool {
	switch other := s.group; {
	case other == g:
		return true
	case other.key.own, other.refusal != nil && !other.limited(): // it is needed, or cannot be opened again
		return false
	case g.refusal.Routine() == routineOfRole:
		return other.key.user == g.key.user
	default:
		return other.key.database == g.key.database
	}
}

func (g *group) has(match func(*slot) bool) bool { return slices.ContainsFunc(g.slots, match) }

// returns reports whether a backend is leased and can be expected back soon.
func (s *slot) returns() bool { return s.state == leased && !s.pinned && s.queue.class != Listen }
