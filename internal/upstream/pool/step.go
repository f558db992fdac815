package pool

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// This file carries out the ledger's actions. All but tell need p.mu.

func (p *Pool) tell(e ledger.Event) {
	p.mu.Lock()
	defer p.unlock()
	p.step(e)
}

func (p *Pool) step(e ledger.Event) { p.stepAt(e, time.Now()) }

// stepAt reports whether the event has led to any action.
func (p *Pool) stepAt(e ledger.Event, now time.Time) (acted bool) {
	actions := p.ledger.Step(e, now)
	if len(actions) > 1 { // to carry one out may take further steps
		actions = slices.Clone(actions)
	}
	for _, a := range actions {
		switch a.Verb {
		case ledger.Grant:
			if a.Unchecked && !a.Slot.Conn().Alive() {
				p.stepAt(ledger.Dead{Request: a.Request}, now)
			} else {
				p.answered = append(p.answered, a.Request)
			}
		case ledger.Refuse:
			p.metrics.countRefusal(a.Reason)
			p.answered = append(p.answered, a.Request)
		case ledger.Dial:
			p.beginDial(a)
		case ledger.Convert:
			p.convert(a.Slot)
		case ledger.Quit, ledger.Discard:
			p.hangUp(a)
		}
	}
	return len(actions) > 0
}

// dispatch moves on every request that can be moved.
func (p *Pool) dispatch() { p.dispatchAt(time.Now()) }

func (p *Pool) dispatchAt(now time.Time) {
	for p.ledger.AnyWaits() && p.stepAt(ledger.Turn{}, now) {
	}
}

// resize gives the ledger its present limits.
func (p *Pool) resize() {
	p.step(ledger.Resize(p.node.Limits()))
	p.dispatch()
}

func (p *Pool) hangUp(a ledger.Action) {
	s, conn := a.Slot, a.Slot.Conn()
	if p.gate.Closed() {
		conn.Close()
		p.step(ledger.Gone{Slot: s})
		return
	}
	p.readEnd(s, a.WasIdle)
	p.workers.Go(func() {
		ended := true
		if a.Verb == ledger.Quit {
			conn.Quit()
		} else {
			ended = conn.Hangup() || !s.Kind().ServesClients()
		}
		p.mu.Lock()
		defer p.unlock()
		// A relay answers a close by itself, and in an outage no census would show a process that has stayed.
		unheard := a.Verb != ledger.Quit && s.Kind().ServesClients() && p.gate.Paused() && backend.IsTimeout(p.gate.Cause())
		if (!ended || unheard) && p.ledger.Current(s) && !p.gate.Closed() {
			p.step(ledger.Linger{Slot: s})
			p.monitor.Hurry()
		} else {
			p.step(ledger.Gone{Slot: s})
		}
		p.dispatch()
	})
}

// readEnd tells the login of a backend that is about to be closed whether the server has ended that first.
func (p *Pool) readEnd(s *ledger.Slot, idle bool) {
	if idle {
		s.Conn().ReadFarewell()
	} else if s.Conn().Alive() {
		s.Seen = time.Now()
	}
	p.noteEnd(s, login.End{Terminated: s.Conn().Terminated(), Idle: idle})
}

func (p *Pool) noteEnd(s *ledger.Slot, end login.End) {
	if !p.gate.Closed() {
		login.AccountOf(s.Group()).NoteEnd(s, end, time.Now())
	}
}

func anySlot(*ledger.Slot) bool { return true }

// slots returns a list that further steps leave alone, newest first.
func (p *Pool) slots() []*ledger.Slot {
	slots := slices.Clone(p.ledger.Slots())
	slices.Reverse(slots)
	return slots
}

// spend lets the backends that match serve no further lease.
func (p *Pool) spend(match func(*ledger.Slot) bool) {
	for _, s := range p.slots() {
		if match(s) {
			p.step(ledger.Spend{Slot: s})
		}
	}
}

// closeIdle closes the idle backends that match.
func (p *Pool) closeIdle(match func(*ledger.Slot) bool) {
	p.spend(func(s *ledger.Slot) bool { return s.State() == ledger.Idle && match(s) })
}

// closeSlots closes the open backends that match, and forgets lingering ones. The holder of a leased one sees its I/O fail.
func (p *Pool) closeSlots(match func(*ledger.Slot) bool) {
	for _, s := range p.slots() {
		if s.Out() && match(s) {
			s.Conn().Close()
		} else if s.State() == ledger.Lingering && match(s) {
			p.step(ledger.Gone{Slot: s})
		}
	}
	p.closeIdle(match)
}
