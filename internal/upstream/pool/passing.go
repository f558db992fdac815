package pool

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/overhead"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// logInWatched makes d's login, and finds out whether a default may have come and gone meanwhile.
func (p *Pool) logInWatched(d *dial) (*backend.Conn, error) {
	defer p.metrics.overhead.Since(overhead.Login, time.Now())
	if d.Slot.Key().Own { // it sets all that bears on its queries
		return p.logInOrRotate(d)
	}
	watch := p.passing.Watch(p.ctx, d.Request.Repeated)
	defer watch.End()
	conn, err := p.logInOrRotate(d)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(p.ctx, p.connectTimeout())
	defer cancel()
	proved, err := watch.Excludes(ctx, conn, &d.Request.Leftovers)
	if d.unproved = !proved; err != nil {
		conn.Hangup()
		return nil, err
	}
	return conn, nil
}

// withSnapshotter is for login.Snapshots. A node that has no backend of its own login may be unable to open one.
func (p *Pool) withSnapshotter(ctx context.Context, exchange func(*backend.Conn) error) {
	if !locked(p, func() bool { return p.ledger.Has(func(s *ledger.Slot) bool { return s.Key().Own && s.Conn() != nil }) }) {
		return
	}
	lease, err := p.Acquire(ctx, Request{Class: Lookup, Login: p.Own(), Purpose: ledger.KeepSnapshot, own: true})
	if err != nil {
		return
	} else if exchange(lease.Conn) != nil {
		lease.Discard()
	}
	lease.Release()
}
