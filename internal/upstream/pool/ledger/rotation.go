package ledger

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Where more logins wait than there are backends, they take turns. A turn begins with a login, which takes the server as long as a
// hundred statements. So only a few turns begin at once, and the other backends go on serving those who have them.
// See journal/many-roles.md.

const (
	// A backend that is in use is not taken before it has repaid its login. One that has been idle for so long is not in use.
	repaidAfter, inUseFor = 500 * time.Millisecond, 50 * time.Millisecond

	// Among very many logins such turns would add up to a long wait. So for a request that has waited so long, they are short.
	shortTurnsAfter, shortTurn = time.Second, 100 * time.Millisecond

	// A smaller pool has no backend to spare for a turn, or for reading definitions.
	sizeForTurns = 16

	// rotatesFor outlasts a moment in which nobody waits.
	rotatesFor = 5 * time.Second

	// searchEvery is how often all who wait for a turn are planned for. That holds the pool's lock for longer than a statement takes.
	searchEvery = 4 * time.Millisecond

	// For each such time that a request has waited, as many turns more may begin at once.
	hurryAfter = 3 * time.Second
)

// Rotates reports whether logins take turns.
func (l *Ledger) Rotates() bool { return l.rotating.After(l.now) }

// noteEviction takes a login that takes over a backend. Most need two.
func (l *Ledger) noteEviction(g *Group, victim *Slot) {
	if l.budget.size >= sizeForTurns && victim.group != g && 2*l.budget.logins > l.budget.forClients() && l.now.Sub(victim.since) < rotatesFor {
		l.rotating = l.now.Add(rotatesFor)
	}
}

// mayEvict reports whether a class may replace one more backend. Those who have one must not take all of the server's time from
// a request that has waited for long. But if all such logged in at once, no backend would ever be warm.
func (b *budget) mayEvict(c Class, waited time.Duration) bool {
	few := max(2, b.size/12)
	return b.evicting[c] < min(few*(1+int(waited/hurryAfter)), max(2*few, b.size/2))
}

// repays reports whether an idle backend is still owed its turn, beside a request that has waited for some time. One that keeps the plans of look-ups serves all logins.
func (l *Ledger) repays(s *Slot, waited time.Duration, now time.Time) bool {
	idle, turn := now.Sub(s.since), repaidAfter
	if waited >= shortTurnsAfter {
		turn = shortTurn
	}
	reads := s.kind == backend.Internal && s.keeper && idle < coldAfter
	return l.Rotates() && (reads || s.kind.ServesClients() && idle < inUseFor && now.Sub(s.warmed) < turn)
}

// outnumbered reports whether logins take turns, and cannot even have one backend each.
func (l *Ledger) outnumbered() bool { return l.Rotates() && l.budget.logins > l.budget.forClients() }

// skipsSearch reports whether a Turn gives clients only the backends that their logins have. A later one, at the latest the next Tick's, opens others.
func (l *Ledger) skipsSearch(now time.Time) bool {
	return l.outnumbered() && now.Sub(l.searched) < searchEvery
}

// awaitsTurn returns a quick test of whether a request can only wait. Hundreds do, and planning for each would cost every lease a millisecond.
func (l *Ledger) awaitsTurn(now time.Time) func(*Request) bool {
	if l.skipsSearch(now) {
		return func(r *Request) bool { return r.queue.kind.ServesClients() && l.choose(r) == nil }
	}
	if !l.Rotates() || len(l.slots) < l.budget.places() || l.full.refusal != nil {
		return nil
	}
	hasVictim := func(waited time.Duration) bool {
		return slices.ContainsFunc(l.slots, func(s *Slot) bool { return s.state == Idle && s.kind != backend.Own && !l.repays(s, waited, now) })
	}
	forAny, forLate := hasVictim(0), hasVictim(shortTurnsAfter)
	return func(r *Request) bool {
		q, waited := r.queue, now.Sub(r.arrived)
		anyVictim := forAny || forLate && waited >= shortTurnsAfter
		return len(q.group.slots) == 0 && q.kind.ServesClients() && q.group.refusal == nil && (!anyVictim || !l.budget.mayEvict(q.class, waited))
	}
}

// fewClients are too few for their rows to meet in a flush.
const fewClients = 4

// Unmerged reports whether a login's inserts should pass through, since a study and a backend for flushes would cost more than its turn gains.
func (l *Ledger) Unmerged(g *Group) bool {
	return l.outnumbered() && g.clients.Count() < fewClients
}
