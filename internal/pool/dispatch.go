package pool

import (
	"slices"
	"time"
)

// dispatch moves on every request that can be moved, oldest first.
func (p *Pool) dispatch() {
	if len(p.queues) == 0 {
		return
	}
	now := time.Now()
	for {
		var admitted [classes]bool
		for class := range classes {
			admitted[class] = p.admits(class)
		}
		var next *request
		var step move
		for _, q := range p.queues {
			if r := q.head(); admitted[q.class] && (next == nil || r.before(next)) {
				if m := p.plan(r, now); m.action != stay {
					next, step = r, m
				}
			}
		}
		if next == nil {
			return
		}
		p.perform(next, step, now)
	}
}

type action uint8

const (
	stay   action = iota
	reuse         // take an idle backend
	open          // dial, after closing the victim if there is one
	refuse        // fail with the group's refusal
)

type move struct {
	action action
	victim *slot
}

// plan decides what an admitted request can do now.
func (p *Pool) plan(r *request, now time.Time) move {
	g, kind := r.queue.group, r.queue.class.kind()
	if !r.fresh && g.suitable(kind, r.want) != nil {
		return move{action: reuse}
	}
	if !p.outage.allowsDial(now) {
		return move{action: stay}
	}
	if g.refusing(now) {
		limited := g.refusal.Err.Code == codeTooMany
		if limited || !r.fresh {
			return p.planRefused(r, limited)
		}
	}
	if len(p.slots) < p.budget.size {
		return move{action: open}
	}
	if p.budget.mayEvict(r.queue.class) {
		if victim := p.victim(nil); victim != nil {
			return move{open, victim}
		}
	}
	return move{action: stay}
}

// planRefused is plan for a login that must make do with the backends that it
// has. Under a connection limit, one of them can make way for one of another kind.
func (p *Pool) planRefused(r *request, limited bool) move {
	g := r.queue.group
	if victim := p.victim(g); limited && victim != nil {
		return move{open, victim}
	}
	if slices.ContainsFunc(p.slots, func(s *slot) bool {
		returns := s.state == leased && !s.pinned && s.class != Listen
		if limited {
			return s.group == g && (returns || s.state != leased)
		}
		return s.group == g && returns && s.kind == r.queue.class.kind()
	}) {
		return move{action: stay}
	}
	return move{action: refuse}
}

func (p *Pool) perform(r *request, m move, now time.Time) {
	switch q := r.queue; m.action {
	case reuse:
		// If the backend turns out to be dead, the next plan is another.
		if lease := p.takeIdle(q.group, q.class, r.want, now); lease != nil {
			p.reply(r, lease, nil)
		}
	case open:
		p.open(r, m.victim, now)
	case refuse:
		p.metrics.refusals.WithLabelValues("login").Inc()
		p.reply(r, nil, relayed(q.group.refusal))
	}
}
