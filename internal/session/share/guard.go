package share

import (
	"cmp"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

const (
	// rest follows a guard's failure, which costs the server's log an error. So constant DDL brings at most one a second for each backend.
	rest = plain.Moment(time.Second)
	// unguardedFor is how long a client gets no guard after a look that could confirm nothing for it, as above READ COMMITTED.
	unguardedFor = plain.Moment(time.Minute)
)

// mayArm reports whether a guard could confirm a plan of that age.
func (s *Sharer) mayArm(made plain.Moment) bool {
	return s.step.room && made > s.Check.KnownSince(s.step.held) && plain.Now() > s.restUntil
}

func (s *Sharer) arm(made plain.Moment) {
	p := &s.step
	p.guarded, p.made = true, min(cmp.Or(p.made, made), made)
}

// confirmsRole reports whether the statement's role is sure to be the one that the node thinks. It may add a look for that.
func (s *Sharer) confirmsRole() bool {
	p := &s.step
	p.guarded = p.guarded || p.scope.role != "" && p.room
	return p.scope.role == "" || p.room
}

// learnTypes adds a look, if there has been none that a later one could compare its own with.
func (s *Sharer) learnTypes() {
	if p := &s.step; p.room && s.Check.KnownSince(p.held) == plain.Never {
		p.guarded = true
	}
}

// BeforeBind comes just ahead of the client's Bind, and returns what must follow if that fails.
func (s *Sharer) BeforeBind() (undone func()) {
	p := &s.step
	if k := p.copy; k != nil {
		undone = func() { k.Serial = 0 }
	}
	if !p.guarded {
		return undone
	}
	if p.made != 0 {
		s.Counters.Guarded.Inc()
	}
	saved := s.inBlock()
	if saved {
		s.run(lease.Save, relay.Hidden())
	}
	s.Line.Try(relay.Trial{Saved: saved, Doubted: p.made != 0, Judge: judge{s}})
	return undone
}

// AfterBind comes just behind it.
func (s *Sharer) AfterBind() {
	if s.step.guarded {
		s.queueGuard()
	}
}

func (s *Sharer) queueGuard() {
	look := lease.Look{Held: s.step.held, Role: s.step.scope.role, Guards: s.step.made != 0}
	s.queueLook(look, relay.Op{Hidden: true, Guards: true, Undone: s.doubt})
	if s.inBlock() {
		s.run(lease.Release, relay.Op{Hidden: true, Guards: true})
	}
}

func (s *Sharer) queueLook(look lease.Look, o relay.Op) {
	st, o, args := s.Check.NextLook(look, o)
	takes := o.Takes
	o.Takes = func(row []string) {
		if takes(row); !s.Check.LookFitted() {
			s.doubt()
			s.step.client.Unguarded = plain.Now() + unguardedFor
		}
	}
	s.run(st, o, args...)
}

// doubt follows a look that has not confirmed the statement's copy, or its role.
func (s *Sharer) doubt() {
	if k := s.step.copy; k != nil {
		k.Serial = 0
	}
	s.Residue.WithholdPlans()
}

// run queues a statement of the node's own, and leaves the unnamed portal to the client.
func (s *Sharer) run(st lease.Statement, o relay.Op, args ...string) {
	s.Line.BindAndExecute(relay.OwnName, s.Prepare(st, o), o, args)
	s.Line.Close(wire.KindPortal, relay.OwnName, relay.Op{Hidden: true, Guards: o.Guards})
}

// judge is a relay.Judge.
type judge struct{ *Sharer }

func (j judge) Handle(typ byte, body []byte) error { return j.Client.Handle(typ, body) }

func (j judge) Review(failed bool) (stands bool, err error) {
	l, p := j.Line, &j.step
	_, err = l.Ask(relay.Query{Verbatim: true, Once: true, Queue: func() { j.queueLook(lease.Look{Held: p.held, Role: p.scope.role}, relay.Asked()) }})
	if failed && p.made > j.Check.SteadySince(p.held) {
		return true, nil
	}
	if l.Txn.Failed() || err != nil { // as where the role may not look
		p.client.Unguarded = plain.Now() + unguardedFor
	}
	j.Counters.Undone.Inc()
	j.Client.NoteSurprise()
	j.doubt()
	j.restUntil = plain.Now() + rest
	_, err = l.Ask(relay.Query{Verbatim: true, Insist: true, Queue: func() {
		if l.Close(wire.KindPortal, relay.OwnName, relay.Asked()); l.Txn.Failed() {
			l.Run("ROLLBACK TO " + lease.GuardSavepoint)
		}
		l.Run(lease.ForgetPlans.SQL)
	}})
	j.Residue.DoubtPlans() // those of the second try are not followed
	return false, err
}
