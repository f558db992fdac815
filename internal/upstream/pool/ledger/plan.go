package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

type step uint8

const (
	stay   step = iota
	reuse       // lease the victim, which is idle
	adapt       // want the custom settings that the victim has had, so that it suits
	open        // dial, or take over the victim if there is one
	refuse      // fail with the refusal
)

type move struct {
	step       step
	victim     *Slot
	rebalances bool // the victim is in use, and only idle for the moment
	probes     bool // the dial is to learn whether a fence still stands; if so, the request waits on
	refusal    *backend.Refusal
}

// replace takes over the victim, if there is one.
func replace(victim *Slot) move {
	if victim == nil {
		return move{step: stay}
	}
	return move{step: open, victim: victim}
}

// turnAway gives r its login's refusal. If that is older than r, the cause may have gone, so r waits for the next dial.
// A connected client also outwaits a source of passwords that lags behind the server.
func (r *Request) turnAway() move {
	if g := r.queue.group; !r.arrived.After(g.tried) && (!g.refusal.Unsupplied() || r.queue.class == Lookup) {
		return move{step: refuse, refusal: g.refusal}
	}
	return move{step: stay}
}

// next returns the request whose turn it is among those that can move, or nil.
func (l *Ledger) next(now time.Time) (next *Request, chosen move) {
	waits := l.awaitsTurn(now)
	for _, q := range l.window.queues {
		if r := q.head(); (waits == nil || !waits(r)) && (next == nil || r.before(next)) && l.admits(q, now) {
			if m := l.plan(r, now); m.step != stay {
				next, chosen = r, m
			}
		}
	}
	if next == nil && !l.skipsSearch(now) {
		l.searched = now
	}
	if chosen.step == open && chosen.victim != nil && next.queue.kind == backend.General {
		if r := l.owed(chosen.victim, now); r != nil {
			return r, move{step: reuse, victim: chosen.victim}
		}
	}
	if chosen.victim != nil && (chosen.step == reuse || chosen.step == open) {
		if r := l.namesake(next, chosen.victim); r != nil {
			return r, move{step: reuse, victim: chosen.victim}
		}
	}
	return next, chosen
}

// plan decides what an admitted request can do now.
func (l *Ledger) plan(r *Request, now time.Time) move {
	g := r.queue.group
	if r.awaitsKeeper(now) || r.queue.expectsHearer(now) && now.Sub(r.arrived) < lenderPatience {
		return move{step: stay}
	}
	if s := l.choose(r); s != nil {
		return move{step: reuse, victim: s}
	}
	if r.Adapts && !l.gate.Stalled() {
		if s := l.cheapest(func(s *Slot) bool { return s.kind == r.queue.kind && r.meetsOtherNames(s) }); s != nil {
			return move{step: adapt, victim: s}
		}
	}
	switch {
	case !l.gate.AllowsDial(r.queue.kind == backend.Own, r.Fresh, now), l.holdsDials(g), l.yields(g, now), r.Fresh && g.holdsBack(now):
		return move{step: stay}
	case r.Fresh && r.queue.kind == backend.Own && !l.gate.Down() && l.full.refused(r): // it only asks whether the server answers
		return move{step: refuse, refusal: l.full.refusal}
	case g.holdsBack(now):
		m, _ := l.planRefused(r, now)
		return m
	case r.queue.defaults != nil && !r.queue.defaults.SameLogin(g.clients.Defaults()) && !r.Fresh: // its name is another role's now
		if m, settled := l.planRefused(r, now); settled {
			return m
		}
	case r.queue.defaults.FencedBy(g.clients.Defaults()) && !r.Fresh:
		if m, settled := l.planRefused(r, now); settled && m.step == stay {
			return l.planProbe(r, now)
		} else if settled {
			return m
		}
		if g.refusing(now) {
			return r.turnAway()
		}
	case g.refusing(now) && !r.Fresh:
		if m, settled := l.planRefused(r, now); settled {
			return m
		}
		if !g.Limited() {
			return r.turnAway()
		}
	}
	if g.Limited() {
		if m, settled := l.planLimited(r, now); settled {
			return m
		}
	}
	return l.planGrowth(r, now)
}

// planRefused is plan for a login that can open no backend, as after its password has expired.
// Its clients share those that it has, of any kind. settled is false if none will serve r.
func (l *Ledger) planRefused(r *Request, now time.Time) (m move, settled bool) {
	q := r.queue
	if q.supply(now).coming > 0 {
		return move{step: stay}, true
	}
	if victim := l.cheapest(r.mayConvert); victim != nil {
		return replace(victim), true
	}
	// On such a backend another client's custom setting reads as '' in place of NULL, so the caller refuses what may read one.
	if s := l.cheapest(r.meetsOtherNames); s != nil && !q.group.Limited() {
		return move{step: adapt, victim: s}, true
	}
	if q.group.Limited() && len(q.group.idle) > 0 && (now.Sub(r.arrived) > stuckAfter || slices.ContainsFunc(q.group.idle, looksUpOnly)) {
		return move{}, false // that one can make way
	}
	return move{step: stay}, q.group.Has(func(s *Slot) bool {
		return (s.kind != backend.Own && s.Returns() || s.converts()) && (q.starts(s) || q.group.Limited())
	})
}

func looksUpOnly(s *Slot) bool { return s.kind == backend.Internal }

// meetsOtherNames reports whether an idle backend of r's login has had a custom setting that r lacks.
func (r *Request) meetsOtherNames(s *Slot) bool {
	q := r.queue
	return s.group == q.group && s.kind != backend.Own && q.starts(s) && !s.conn.Suits(r.Want) && !q.leaves(s)
}

// probeInterval is how often a login whose clients wait behind a fence asks whether it has been lifted.
const probeInterval = time.Second

// planProbe is plan for a request that waits behind a fence. Only a dial reads the login's defaults.
// It takes the place of none of the login's backends, which could not be opened again.
func (l *Ledger) planProbe(r *Request, now time.Time) move {
	g := r.queue.group
	if g.refusing(now) || now.Sub(g.dialled) < probeInterval {
		return move{step: stay}
	}
	m := l.planGrowth(r, now)
	if m.victim != nil && m.victim.group == g {
		return move{step: stay}
	}
	m.probes = true
	return m
}

// planLimited is plan under a role's or database's connection limit, where one
// backend must make way for another. Dials go one at a time: the server counts
// those under way, so that two can make each other fail. settled is false if an ordinary dial is due.
func (l *Ledger) planLimited(r *Request, now time.Time) (m move, settled bool) {
	g := r.queue.group
	switch {
	case g.Has(func(s *Slot) bool { return s.LogsIn() || s.state == Closing }):
		return move{step: stay}, true
	case !g.refusing(now), len(g.slots) == 0 && !g.alone: // or the backends that filled the limit have gone since
		return move{}, false
	case g.contested && (r.Fresh || !r.queue.kind.ServesClients()):
		return r.turnAway(), true
	case g.contested: // its client is connected, and it is the node that has given the place away
		return move{step: stay}, true
	}
	// First its own backends, then those that another login can spare, and only then another's last.
	shares := func(s *Slot) bool { return g.limits(s) && (!r.Gentle || !s.wanted() || !s.IsLast()) }
	own := func(s *Slot) bool { return s.group == g && shares(s) }
	spare := func(s *Slot) bool { return g.limits(s) && (s.group.clients.Count() == 0 || !s.IsLast()) }
	back := func(s *Slot) bool { return s.Returns() || s.converts() }
	victim := cmp.Or(l.cheapest(own), l.cheapest(spare))
	if victim == nil && (!g.Has(back) || now.Sub(r.arrived) > dueWithin) { // its own may be in transactions that never end
		victim = l.cheapest(shares)
	}
	if victim != nil {
		return replace(victim), true
	}
	patient := !r.Fresh && r.queue.class != Lookup // a connected client waits for any: a pin may be brief, and the refusal may be out of date
	if slices.ContainsFunc(l.slots, func(s *Slot) bool { return shares(s) && (patient || back(s)) }) {
		return move{step: stay}, true
	}
	return r.turnAway(), true
}

// limits reports whether s counts against the connection limit that has refused g, and may make way.
// A role's limit spans its databases, and a database's its roles.
func (g *Group) limits(s *Slot) bool {
	switch other := s.group; {
	case other == g:
		return true
	case other.key.Own, other.refusal != nil && !other.Limited(): // it is needed, or cannot be opened again
		return false
	case g.limitedAsRole():
		return other.key.User == g.key.User
	default:
		return other.key.Database == g.key.Database
	}
}
