package pool

import (
	"slices"
	"time"

	"pgcarpool/internal/backend"
)

type slotState uint8

const (
	dialing slotState = iota
	idle
	leased
	closing
)

// slot is one backend's place in the budget.
type slot struct {
	group *group
	kind  backend.Kind
	epoch uint64        // the group's, when the dial began
	conn  *backend.Conn // nil while dialing

	state  slotState
	since  time.Time // when it entered the state
	class  Class     // of the lease or the dial
	table  Table
	pinned bool
}

// trustedIdle is how long after its last answer a backend is taken to be alive without asking the kernel.
const trustedIdle = 100 * time.Microsecond

// suitable returns the idle slot that serves a request best, or nil. Short of
// equal settings it prefers one that has had the custom ones, and spares those that can serve anyone.
func (g *group) suitable(kind backend.Kind, want backend.Settings) *slot {
	var best *slot
	for _, s := range slices.Backward(g.idle) {
		switch {
		case s.kind != kind:
		case s.conn.Settings() == want && s.conn.Suits(want):
			return s
		case (best == nil || s.conn.Customs() > best.conn.Customs()) && s.conn.Suits(want):
			best = s
		}
	}
	return best
}

// takeIdle leases an idle backend, or returns nil.
func (p *Pool) takeIdle(g *group, u use, want backend.Settings, now time.Time) *Lease {
	for {
		s := g.suitable(u.class.kind(), want)
		if s == nil {
			return nil
		}
		g.removeIdle(s)
		if now.Sub(s.since) < trustedIdle || s.conn.Alive() {
			p.charge(s, u)
			return p.lease(s, now)
		}
		p.closeSlot(s, s.conn.Hangup)
	}
}

func (g *group) removeIdle(s *slot) { g.idle = without(g.idle, s) }

// without removes an element that the list holds.
func without[T comparable](list []T, element T) []T {
	i := slices.Index(list, element)
	return slices.Delete(list, i, i+1)
}

// park makes a slot idle, or closes it if it is out of date or not wanted.
func (p *Pool) park(s *slot, now time.Time) {
	if p.closed || !p.current(s) || p.paused && s.kind != backend.Internal {
		p.closeSlot(s, s.conn.Quit)
		return
	}
	s.state, s.since, s.group.active = idle, now, now
	s.group.idle = append(s.group.idle, s)
}

func (p *Pool) current(s *slot) bool {
	return s.conn.Generation == p.generation && s.epoch == s.group.epoch
}

// closeSlot frees a slot once hangup has waited for its server process.
func (p *Pool) closeSlot(s *slot, hangup func()) {
	if p.closed {
		s.conn.Close()
		p.removeSlot(s)
		return
	}
	s.state = closing
	p.workers.Go(func() {
		hangup()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.removeSlot(s)
		p.dispatch()
	})
}

func (p *Pool) removeSlot(s *slot) {
	p.slots, s.group.slots = without(p.slots, s), without(s.group.slots, s)
}

// closeIdle closes the idle backends that match.
func (p *Pool) closeIdle(match func(*slot) bool) {
	for _, s := range slices.Backward(p.slots) {
		if s.state == idle && match(s) {
			s.group.removeIdle(s)
			p.closeSlot(s, s.conn.Quit)
		}
	}
}

// closeSlots closes the open backends that match. The holder of a leased one sees its I/O fail.
func (p *Pool) closeSlots(match func(*slot) bool) {
	for _, s := range p.slots {
		if s.state == leased && match(s) {
			s.conn.Close()
		}
	}
	p.closeIdle(match)
}

// victim returns the matching idle slot that is cheapest to lose, or nil.
func (p *Pool) victim(match func(*slot) bool) *slot {
	cost := func(s *slot) int {
		switch {
		case s.group.refusal != nil:
			return 3 // it cannot be opened again
		case s.kind == backend.Internal:
			return 0
		case s.hasTwin():
			return 1
		}
		return 2
	}
	var best *slot
	for _, s := range p.slots {
		if s.state != idle || !match(s) {
			continue
		}
		if best == nil || cost(s) < cost(best) || cost(s) == cost(best) && s.since.Before(best.since) {
			best = s
		}
	}
	return best
}
