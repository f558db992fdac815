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
		var admitted, starved [classes]bool
		for class := range classes {
			admitted[class] = p.admits(class)
			starved[class] = p.lanes.starved[class] > 0 && !p.held(class) && p.budget.hasRoom(class)
		}
		var next *request
		var step move
		for _, q := range p.queues {
			var r *request
			if admitted[q.class] {
				r = q.head()
			} else if starved[q.class] {
				r = q.firstStarved()
			}
			if r != nil && (next == nil || r.before(next)) {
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
	action     action
	victim     *slot
	rebalances bool // the victim is in use, and only idle for the moment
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
	switch {
	case g.limited():
		if m, settled := p.planLimited(g, now); settled {
			return m
		}
	case g.refusing(now) && !r.fresh:
		if g.has(func(s *slot) bool { return s.kind == kind && s.returns() }) {
			return move{action: stay}
		}
		return move{action: refuse}
	}
	return p.planGrowth(r, now)
}

// planLimited is plan under a role's or database's connection limit, where one
// backend must make way for another. Dials go one at a time: the server counts
// those under way, so that two can make each other fail. settled is false if an ordinary dial is due.
func (p *Pool) planLimited(g *group, now time.Time) (m move, settled bool) {
	if g.has(func(s *slot) bool { return s.state == dialing || s.state == closing }) {
		return move{action: stay}, true
	}
	if !g.refusing(now) {
		return move{}, false
	}
	if victim := p.victim(func(s *slot) bool { return s.group == g }); victim != nil {
		return move{action: open, victim: victim}, true
	}
	if g.has((*slot).returns) {
		return move{action: stay}, true
	}
	if len(g.slots) == 0 && !g.alone { // the backends that filled the limit have gone since
		return move{}, false
	}
	return move{action: refuse}, true
}

func (g *group) has(match func(*slot) bool) bool { return slices.ContainsFunc(g.slots, match) }

// returns reports whether a backend is leased and can be expected back soon.
func (s *slot) returns() bool { return s.state == leased && !s.pinned && s.class != Listen }

func (p *Pool) perform(r *request, m move, now time.Time) {
	switch q := r.queue; m.action {
	case reuse:
		// If the backend turns out to be dead, the next plan is another.
		if lease := p.takeIdle(q.group, r.use(), r.want, now); lease != nil {
			p.reply(r, lease, nil)
		}
	case open:
		if m.rebalances {
			p.rebalanced = now
		}
		p.open(r, m.victim, now)
	case refuse:
		p.metrics.refusals.WithLabelValues("login").Inc()
		p.reply(r, nil, relayed(q.group.refusal))
	}
}
