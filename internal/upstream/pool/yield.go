package pool

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A node's processes share a role's or a database's CONNECTION LIMIT: one that is refused asks the others for a place.

const (
	yieldWait = 4 * time.Second // for the end of a backend that is given up
	yieldFor  = time.Second     // its place then stays free
)

// Plea asks for a place under the limit of a role, or else of a database.
type Plea struct {
	Role, Database string
	Holds          int // what the asker would then have
}

func (plea Plea) counts(s *slot) bool {
	return !s.group.key.own && (s.group.key.user == plea.Role || s.group.key.database == plea.Database)
}

// SetKin takes what calls Yield in the node's other processes.
func (p *Pool) SetKin(ask func(context.Context, Plea) bool) {
	p.mu.Lock()
	defer p.unlock()
	p.kin = ask
}

// kinMakeRoom takes a dial's error, and reports whether to dial again.
func (p *Pool) kinMakeRoom(key groupKey, err error) bool {
	refusal, refused := errors.AsType[*backend.Refusal](err)
	if !refused || refusal.Err.Code != codeTooMany || serverFull(refusal) {
		return false
	}
	plea := Plea{Database: key.database}
	if refusal.Routine() == routineOfRole {
		plea = Plea{Role: key.user}
	}
	p.mu.Lock()
	ask := p.kin
	plea.Holds = 1 + p.count(func(s *slot) bool { return plea.counts(s) && s.conn != nil })
	p.unlock()
	ctx, cancel := context.WithTimeout(p.ctx, p.upstream.Config().ConnectTimeout)
	defer cancel()
	return ask != nil && ask(ctx, plea)
}

// Yield closes a backend for a process that has fewer, and reports whether it has.
func (p *Pool) Yield(plea Plea) bool {
	p.mu.Lock()
	defer p.unlock()
	spare := func(s *slot) bool { return plea.counts(s) && !s.spent && !s.guards() && !s.witnesses() }
	victim := p.cheapest(spare)
	if i := slices.IndexFunc(p.slots, func(s *slot) bool { return s.returns() && time.Since(s.since) < dueWithin && spare(s) }); victim == nil && i >= 0 {
		victim = p.slots[i]
	}
	if victim == nil || p.count(func(s *slot) bool { return plea.counts(s) && s.conn != nil && !s.spent }) <= plea.Holds {
		return false
	}
	victim.spent = true
	p.closeIdle(func(s *slot) bool { return s == victim })
	for began := time.Now(); time.Since(began) < yieldWait; {
		if p.yielded, p.yieldedUntil = plea, time.Now().Add(yieldFor); !slices.Contains(p.slots, victim) {
			return true
		}
		p.unlock()
		time.Sleep(5 * time.Millisecond)
		p.mu.Lock()
	}
	return false
}

// yields reports whether a dial for g could take back a place that has just been given up.
func (l *ledger) yields(g *group, now time.Time) bool {
	return now.Before(l.yieldedUntil) && l.yielded.counts(&slot{group: g})
}
