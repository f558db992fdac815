package ledger

import (
	"cmp"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// limitMemory is how long a login is treated as limited, though its dials succeed.
const limitMemory = time.Minute

// dial is what a slot is being made ready for.
type dial struct {
	request  *Request
	victim   *Slot  // whose place it has taken, or nil
	number   uint64 // among the group's
	first    bool   // the group had no other backend
	converts bool   // the backend was open, and takes another kind
}

// Backoff bounds the pause before the next dial of a login that gets no answer.
type Backoff struct{ Least, Most time.Duration }

// backoff paces such dials: one at a time, ever more slowly. It is zero after an answer.
type backoff struct {
	length time.Duration
	retry  time.Time
}

// Unanswered reports whether the login's dials are being paced so.
func (g *Group) Unanswered() bool { return g.unanswered.length > 0 }

// holdsBack reports whether g must not dial now.
func (g *Group) holdsBack(now time.Time) bool {
	return g.Unanswered() && (now.Before(g.unanswered.retry) || g.Has((*Slot).LogsIn))
}

// open begins a dial for r, or a conversion. That outlives a caller who gives up, and its backend is then left idle.
func (l *Ledger) open(r *Request, m move) {
	q, g, victim := r.queue, r.queue.group, m.victim
	if m.rebalances {
		l.rebalanced = l.now
	}
	r.dialled = true
	if l.dequeue(r); victim != nil && r.mayConvert(victim) {
		victim.kind, victim.queue, victim.dial = q.kind, q, dial{request: r, converts: true}
		l.move(victim, Dialing)
		l.actions = append(l.actions, Action{Verb: Convert, Request: r, Slot: victim})
		return
	}
	if err := q.outdated(); err != nil {
		l.refuse(r, err, Uncounted)
		return
	}
	g.dials, g.dialled, q.shortage.past = g.dials+1, l.now, 0
	s := &Slot{group: g, kind: q.kind, startup: q.startup, queue: q, cold: true, stopgap: l.strainedByStall(l.now), dialled: l.now}
	s.dial = dial{request: r, victim: victim, number: g.dials, first: len(g.slots) == 0}
	if victim != nil {
		if l.noteEviction(g, victim); r.Trial() && r.Class == Lookup {
			l.tried = l.now
		}
		l.move(victim, absent)
	}
	l.move(s, Dialing)
	l.actions = append(l.actions, Action{Verb: Dial, Request: r, Slot: s, Victim: victim, Probes: m.probes})
}

// outdated returns an error if a new backend would be of another role, database or cluster than q's clients logged in to.
func (q *queue) outdated() error {
	switch present := q.group.clients.Defaults(); {
	case q.defaults == nil:
	case q.class == Lookup && !q.defaults.SameCluster(present):
		return errOvertaken
	case !q.defaults.SameLogin(present):
		return loginReplaced(q.group.key)
	}
	return nil
}

func (l *Ledger) opened(s *Slot, conn *backend.Conn, at time.Time) {
	g := s.group
	s.conn, s.opened, s.warmed, g.unanswered = conn, at, at, backoff{}
	if conn.Generation > l.generation {
		l.generation, l.strain = conn.Generation, strain{}
		for _, other := range l.groups {
			other.quickest = quickest{}
		}
	}
	took := at.Sub(s.dialled)
	l.strain.note(took, g.quickest.note(took, l.now), l.limits.Nodes, l.now)
	if !g.Limited() || l.now.Sub(g.retry) > limitMemory {
		g.refusal = nil
	}
	if s.dial.victim == nil {
		l.full.refusal, l.full.contested, g.contested = nil, false, false
	}
}

// ready gives a request the backend that was made for it, if it may still have it.
func (l *Ledger) ready(e Ready) {
	s, r := e.Slot, e.Slot.dial.request
	s.conn, s.defaults = e.Conn, e.Defaults
	if !r.answered && l.Current(s) && !l.withholds(r.queue, l.now) && !l.gate.Fenced() && !l.gate.Closed() {
		l.lease(r, s)
		return
	}
	l.park(s)
	l.retry(r)
}

func (l *Ledger) failed(e Failed) {
	s, g, d := e.Slot, e.Slot.group, e.Slot.dial
	if e.Conn != nil && s.conn == nil {
		s.opened = l.now
	}
	s.conn = cmp.Or(e.Conn, s.conn)
	switch {
	case d.converts:
		l.discard(s)
	case s.conn != nil:
		l.quit(s)
	case e.Lasts:
		s.quiet = true
		if l.move(s, Closing); s.queue.class == Lookup { // which has few places, and serves all logins
			l.refund(s)
		}
	default:
		l.move(s, absent)
	}
	switch {
	case e.Refusal != nil && e.Refusal.ServerFull():
		l.shrink(e.Refusal, d.victim != nil, l.now)
	case e.Refusal != nil:
		latest := d.number == g.dials
		g.refusal, g.retry, g.tried, g.alone = e.Refusal, l.now.Add(l.jitter(primary.LastBackoff)), s.dialled, d.first && latest
		g.contested = g.contested || d.victim != nil && g.limits(d.victim) && latest
	case e.Backoff.Least > 0 && s.dialled.After(g.unanswered.retry): // those that failed together count once
		length := min(max(e.Backoff.Least, 2*g.unanswered.length), e.Backoff.Most)
		g.unanswered = backoff{length, l.now.Add(l.jitter(length))}
	}
	if e.Answered {
		g.unanswered = backoff{}
	}
	if e.Answer != nil {
		l.refuse(d.request, e.Answer, Uncounted)
	}
	l.retry(d.request)
}
