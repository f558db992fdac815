package pool

import (
	"context"
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Lease is the sole use of one backend. Once it has ended, the methods that return nothing or an error do nothing. The others must not be called.
type Lease struct {
	Conn *backend.Conn

	pool         *Pool
	slot         *ledger.Slot // nil once it has ended
	readsCatalog bool         // for the metrics
	onSufferance bool
}

// Opened returns when the backend's login ended.
func (l *Lease) Opened() time.Time { return l.slot.Opened() }

// OnSufferance reports whether the lease has a kept place, which it must give back sooner than wait for a table's lock.
func (l *Lease) OnSufferance() bool { return l.onSufferance }

// Release returns a backend that is at ReadyForQuery outside a transaction. One
// that is pinned, has listened, has failed or has unread input is closed.
func (l *Lease) Release() { l.end(true) }

// Discard closes the backend, whatever it is doing. Nobody may still be reading it; Conn.Close interrupts a reader.
func (l *Lease) Discard() { l.end(false) }

func (l *Lease) end(reuse bool) {
	now := time.Now()
	l.change(func(s *ledger.Slot) {
		l.slot = nil
		l.pool.metrics.countLease(s, l.readsCatalog)
		if reuse && s.Returns() && l.Conn.Recycle() {
			l.pool.stepAt(ledger.Release{Slot: s}, now)
		} else {
			l.pool.stepAt(ledger.Drop{Slot: s}, now)
		}
		l.pool.dispatchAt(now)
	})
}

// change calls do under the pool's lock, unless the lease has ended.
func (l *Lease) change(do func(*ledger.Slot)) {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	if l.slot != nil {
		do(l.slot)
	}
}

// PinWait marks a backend that its client keeps between transactions. It waits for room for at most Config.Wait.
// The error is ctx's, a PinRefusal or another *wire.Error.
func (l *Lease) PinWait(ctx context.Context) error {
	var r *ledger.Request
	l.change(func(s *ledger.Slot) {
		r = l.pool.spareRequests.Get().(*ledger.Request)
		l.pool.step(ledger.Pin{Slot: s, Request: r})
	})
	if r == nil {
		return nil
	} else if !l.pool.await(ctx, r) {
		return ctx.Err()
	}
	_, err := l.pool.takeAnswer(r)
	return err
}

// PinPastCap is PinWait for a backend that has the only copy of something, and must keep it for as long as another session holds a lock.
func (l *Lease) PinPastCap() { l.change(func(s *ledger.Slot) { l.pool.step(ledger.Pin{Slot: s}) }) }

// Unpin declares that the backend holds none of the state for which it was pinned.
func (l *Lease) Unpin() {
	l.change(func(s *ledger.Slot) {
		l.pool.step(ledger.Unpin{Slot: s})
		l.pool.dispatch()
	})
}

// Rest declares that the backend has no transaction open, and starts none before Rouse. A pause does not wait for it.
func (l *Lease) Rest() {
	l.change(func(s *ledger.Slot) { l.pool.stepAt(ledger.Rest{Slot: s}, time.Time{}) })
}

// Rouse ends a rest, once the gate is open. It waits for at most Config.Wait.
// After an error, which is ctx's or a *wire.Error, the lease still rests.
func (l *Lease) Rouse(ctx context.Context) error {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	err := l.pool.awaitGate(ctx)
	if err == nil && l.slot != nil {
		l.pool.stepAt(ledger.Rouse{Slot: l.slot}, time.Time{})
	}
	return err
}

// StandAlone says that the client may be copying its own database; see leaveTemplate.
func (l *Lease) StandAlone() { l.change(func(s *ledger.Slot) { s.Copies = time.Now() }) }

// Irreplaceable reports whether a backend is the last of a login whose password the server no longer accepts.
// It finds out by logging in. Any other is not used again, so that two cannot each count on the other.
func (l *Lease) Irreplaceable(ctx context.Context) bool {
	p := l.pool
	p.mu.Lock()
	a := login.AccountOf(l.slot.Group())
	newest, last := a.Login(), a.HasSecret() && l.slot.IsLast()
	found, lapsed := a.Lapsed()
	if !last {
		p.step(ledger.Spend{Slot: l.slot})
	}
	if p.unlock(); !last || lapsed && time.Since(found) < primary.LastBackoff {
		return last
	}
	ctx, cancel := context.WithTimeout(ctx, p.connectTimeout())
	defer cancel()
	other, err := p.try(ctx, newest, ledger.Request{Kind: backend.Internal, Gentle: true})
	if err == nil {
		other.Release()
	}
	if refusal, ok := errors.AsType[*backend.Refusal](err); !ok || refusal.Err.Class() != "28" && !refusal.Unsupplied() {
		return false
	}
	p.mu.Lock()
	defer p.unlock()
	a.NoteLapse(newest.Secret, time.Now())
	return true
}

// WouldLosePlace reports whether the server is so full that no other backend may be had for this one, and whether it is its login's last.
func (l *Lease) WouldLosePlace() (full, last bool) {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	return l.pool.ledger.WouldLosePlace(time.Now()), l.slot.IsLast()
}

// LastOfRefused reports whether a backend is the last of a login that the server has refused. Unlike Irreplaceable, it asks nobody.
func (l *Lease) LastOfRefused() bool {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	g := l.slot.Group()
	a := login.AccountOf(g)
	_, lapsed := a.Lapsed()
	return (g.Refusal() != nil && !g.Limited() || lapsed) && a.HasSecret() && l.slot.IsLast()
}
