package ledger

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// This file says which idle backends are worth their place.

// unusedFor is how long a login without clients keeps its backends. DROP
// DATABASE waits five seconds for others to leave, and so succeeds.
const unusedFor = 3 * time.Second

// Current reports whether a slot that has been opened is on the newest primary.
func (l *Ledger) Current(s *Slot) bool { return s.conn.Generation == l.generation }

// mayIdle reports whether a backend that has just come back stays open.
func (l *Ledger) mayIdle(s *Slot) bool {
	switch {
	case l.gate.Closed(), s.spent, !l.Current(s), s.kind.ServesClients() && s.group.clients.AwaitChange(l.now):
		return false
	case l.held(s.kind) && !l.OutlastsPause(s), l.surplus() > 0 && !s.IsLast() && s.kind != backend.Own:
		return false
	}
	return !l.capsOf(s.group, s.kind).exceeded()
}

// surplus returns how many backends must still be closed to fit the budget, after that has shrunk.
func (l *Ledger) surplus() int {
	if len(l.slots) <= l.budget.size {
		return 0
	}
	return l.count(func(s *Slot) bool { return !s.LogsIn() && s.state != Closing && s.state != Lingering }) - max(l.budget.places(), 1)
}

// spare reports whether an idle backend is no longer worth its place. Clients keep the last of
// each kind that serves them, and at least one of any, as their login may be unable to open another.
func (l *Ledger) spare(s *Slot, now time.Time) bool {
	switch idle := now.Sub(s.since); {
	case idle <= min(unusedFor, l.config.IdleTimeout), s.witnesses(), s.guards():
		return false
	case s.kind == backend.Own:
		return idle > unusedFor && s.hasTwin()
	case !s.wanted():
		return idle > unusedFor
	case s.kind == backend.Internal:
		return idle > unusedFor && !s.IsLast() && !s.standsIn() && !s.keepsForMany()
	case s.stopgap, l.exceedsPart(s.group, 0): // another node may need the place
		return s.hasTwin()
	default:
		return idle > l.config.IdleTimeout && s.hasTwin()
	}
}

// OutlastsPause reports whether a backend stays open while paused: the last of clients whose password may have expired,
// and the newest of the node's own, by which other nodes count it. None does once the server is going down, since a smart
// shutdown waits for each.
func (l *Ledger) OutlastsPause(s *Slot) bool {
	switch {
	case l.gate.Down():
		return false
	case s.kind == backend.Own:
		return !slices.ContainsFunc(l.slots[slices.Index(l.slots, s)+1:], func(newer *Slot) bool {
			return newer.kind == backend.Own && newer.state == Idle && (newer.Named || !s.Named)
		})
	}
	return s.group.clients.MayNeedOne(l.gate.LatestPause().Began) && s.wanted() && s.IsLast() || s.guards()
}

// wanted reports whether any client has the defaults and the parameters that s's backend started with. One without
// parameters serves the flushes and look-ups of all.
func (s *Slot) wanted() bool {
	return (s.startup == settings.Startup{} || s.group.clients.With(s.startup) > 0) && s.group.clients.Have(s.defaults)
}

// guards reports whether closing s would cost clients with an older secret their sessions.
func (s *Slot) guards() bool {
	return !s.group.Has(func(other *Slot) bool { return other != s && other.Works() }) && s.group.clients.AtRisk()
}

// witnesses reports whether s is kept for such clients. No statement runs on it, so none can have it closed.
func (s *Slot) witnesses() bool {
	fit := func(s *Slot) bool {
		return s.kind == backend.Internal && s.state == Idle && s.startup == settings.Startup{}
	}
	return fit(s) && !s.group.Has(func(other *Slot) bool { return fit(other) && other.opened.Before(s.opened) }) && s.group.clients.AtRisk()
}

// isKeptToLend reports whether s is the last backend that its login's clients could borrow once their password has changed, and no turn needs it:
// the login has several others, and those come free.
func (s *Slot) isKeptToLend(now time.Time) bool {
	const leastOthers, stuckFor = 3, 2 * time.Second
	g := s.group
	if s.startup != (settings.Startup{}) || len(g.slots) <= leastOthers || !g.clients.HasSecret() || g.clients.Startups() < 2 || g.Limited() {
		return false
	}
	comesFree := func(other *Slot) bool {
		return other != s && other.Works() && (other.state == Idle || other.LogsIn() || now.Sub(other.since) < stuckFor)
	}
	return s.wanted() && s.IsLast() && g.Has(comesFree)
}

// leaves reports whether a pin must do without s, the last backend of its login's other clients. Once the server refuses
// the login, somebody will be ended, and that should be the fewest.
func (q *queue) leaves(s *Slot) bool {
	g := q.group
	if !q.pins || s.group != g || !g.clients.HasSecret() || g.Limited() {
		return false
	}
	others := g.clients.Count() - g.pinned - 1
	return (others > 1 || others == 1 && g.refusal == nil) && s.wanted() && s.IsLast()
}

// Serves reports whether s is, or will be, a backend for clients who have logged in so.
func (s *Slot) Serves(login backend.Login) bool {
	return s.Works() && s.startup == login.Startup && (s.defaults == nil || s.defaults.Same(login.Defaults))
}

// OpensForClient reports whether its login is under way, and not as the trial of one.
func (s *Slot) OpensForClient() bool { return s.LogsIn() && s.queue.defaults != nil }

// HasIdleTwin reports whether another backend like s is idle.
func (s *Slot) HasIdleTwin() bool {
	return s.group.Has(func(other *Slot) bool {
		return other != s && other.state == Idle && other.kind == s.kind && other.startsLike(s)
	})
}

// yieldFor is how long a place that was given up for another process stays free.
const yieldFor = time.Second

// Yieldable returns the backend to give up for a process that would then have so many in a scope, or nil.
func (l *Ledger) Yieldable(of Scope, holds int, now time.Time) *Slot {
	if l.count(func(s *Slot) bool { return of.Has(s) && s.conn != nil && !s.spent }) <= holds {
		return nil
	}
	spare := func(s *Slot) bool { return of.Has(s) && !s.spent && !s.guards() && !s.witnesses() }
	victim := l.cheapest(spare)
	if i := slices.IndexFunc(l.slots, func(s *Slot) bool { return s.Returns() && now.Sub(s.since) < dueWithin && spare(s) }); victim == nil && i >= 0 {
		return l.slots[i]
	}
	return victim
}

// yields reports whether a dial for g could take back a place that has just been given up.
func (l *Ledger) yields(g *Group, now time.Time) bool {
	return now.Before(l.yieldedUntil) && l.yielded.Covers(g.key)
}
