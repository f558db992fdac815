package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// trustedIdle is how long after its last answer a backend is taken to be alive without asking the kernel.
const trustedIdle = 100 * time.Microsecond

func (l *Ledger) ask(r *Request) {
	q := l.queueFor(r)
	r.queue, r.arrived = q, cmp.Or(r.Since, l.now)
	// After the last Turn no request in the window can go on, so this overtakes none that could.
	if q.requests.Len() == 0 && l.admits(q, l.now) && !q.expectsKeeper(l.now) && !q.expectsHearer(l.now) {
		if s := l.choose(r); s != nil {
			l.lease(r, s)
			return
		}
	}
	q.group.active = l.now
	l.enqueue(r)
}

func (l *Ledger) withdraw(r *Request) {
	if i := slices.Index(l.pinning, r); i >= 0 {
		l.pinning = slices.Delete(l.pinning, i, i+1)
	}
	l.dequeue(r)
	r.answered, r.slot = true, nil
}

func (l *Ledger) turn() {
	l.grantPins()
	for len(l.actions) == 0 {
		switch r, m := l.next(l.now); m.step {
		case stay:
			l.relieveDialer()
			return
		case reuse:
			l.lease(r, m.victim)
		case adapt:
			r.Want = m.victim.conn.Fitting(r.Want)
		case open:
			l.open(r, m)
		case refuse:
			l.refuse(r, Relayed(m.refusal), LoginRefused)
		}
	}
}

// relieveDialer gives a backend that has come back to a request that is waiting for its own dial. The new one is then left idle.
func (l *Ledger) relieveDialer() {
	if g := l.freed; g != nil && g.dialing > 0 && len(g.idle) > 0 {
		for _, dialing := range g.slots {
			r := dialing.dial.request
			if !dialing.LogsIn() || r.answered || r.Pinned || !r.Kind.ServesClients() || !l.admits(r.queue, l.now) {
				continue
			}
			if s := l.choose(r); s != nil {
				l.lease(r, s)
				return
			}
		}
	}
	l.freed = nil
}

// lease gives r a slot that is idle, or that was made ready for it.
func (l *Ledger) lease(r *Request, s *Slot) {
	unchecked := s.state == Idle && l.now.Sub(s.since) >= trustedIdle
	if s.queue, s.client, s.sort = r.queue, r.Client, r.sort(); r.queue.pins {
		l.move(s, Pinned)
	} else {
		l.move(s, Leased)
	}
	l.noteServed(s)
	l.grant(r, s, unchecked)
}

func (l *Ledger) dead(r *Request) {
	s := r.slot
	l.move(s, Idle)
	l.quit(s)
	if r.answered = false; !s.group.Has(func(other *Slot) bool { return other.dial.request == r }) {
		l.enqueue(r)
	}
}

func (l *Ledger) release(s *Slot, clean bool) {
	l.grantPinsOf(s)
	if l.crowd.advance(l.now); s.busy() {
		took := l.now.Sub(s.since)
		l.crowd.observe(l.now, took)
		s.queue.times.note(took)
	}
	if s.kind == backend.General {
		s.group.returned = l.now
	} else if s.queue.class == Flush {
		l.noteFlushed(s)
	}
	if s.cold {
		s.warmed = l.now
	}
	if s.cold, l.freed = false, s.group; !clean || !s.Returns() {
		l.discard(s)
		return
	}
	s.keeper = s.conn.HasPrepared()
	l.noteServed(s)
	l.park(s)
}

func (l *Ledger) rest(s *Slot) {
	if s.state != Resting {
		l.move(s, Resting)
	}
}

func (l *Ledger) rouse(s *Slot) {
	if s.state == Resting {
		l.move(s, s.wakes)
	}
}

// park makes a slot idle, or closes it if it is out of date or not wanted.
func (l *Ledger) park(s *Slot) {
	leased := s.since
	if l.move(s, Idle); !l.mayIdle(s) {
		l.move(s, Closing)
		s.since = leased // its end may have gone unseen since then
		l.do(Quit, s)
	}
}

func (l *Ledger) spend(s *Slot) {
	if s.spent = true; s.state == Idle {
		l.quit(s)
	}
}

// quit closes a backend that is at rest.
func (l *Ledger) quit(s *Slot) {
	l.do(Quit, s)
	l.move(s, Closing)
}

// discard closes a backend, whatever it is doing. One that is at a client's work can outlive its link, as one does that
// waits for a standby, and keeps its place until it has ended.
func (l *Ledger) discard(s *Slot) {
	l.do(Discard, s)
	s.quiet = s.state == Resting
	l.move(s, Closing)
}

func (l *Ledger) gone(s *Slot) {
	if s.conn == nil { // the lock for which its login waited has been granted
		s.group.unanswered = backoff{}
	}
	l.move(s, absent)
}
