package pool

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
)

// SuspectOrphans says that a process of the node has ended.
func (p *Pool) SuspectOrphans() {
	p.orphans.Store(gate.SuspectOrphans(gate.OrphanLife))
	p.monitor.Hurry()
}

// watchOrphans is the health check's part.
func (p *Pool) watchOrphans(conn *backend.Conn) error {
	p.mu.Lock()
	_, full := p.ledger.Full()
	p.unlock()
	ctx, cancel := context.WithTimeout(p.ctx, p.connectTimeout())
	defer cancel()
	return p.orphans.Load().Watch(ctx, conn, !full)
}

// orphanLookInterval is short enough to catch a busy client between two statements before a pause is overdue.
const orphanLookInterval = 25 * time.Millisecond

// outlastOrphans is a pause's part.
func (p *Pool) outlastOrphans(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var tried *gate.Orphans
	var looked time.Time
	return p.poll(ctx, func() bool {
		o := p.orphans.Load()
		if o.Running() && time.Since(looked) > orphanLookInterval {
			looked = time.Now()
			p.monitor.Glance()
		} else if o.Stuck() && o != tried {
			tried = o
			go p.releaseOrphans(ctx, o)
		}
		return !o.MayCommit(!p.gate.Down() && p.monitor.Health() == nil)
	}, func() error { return p.orphans.Load().Overdue() })
}

// releaseOrphans finds out whether commits finish, by making one.
func (p *Pool) releaseOrphans(ctx context.Context, o *gate.Orphans) {
	defer p.monitor.Hurry()
	lease, err := p.Acquire(ctx, Request{Class: Barrier, Login: p.Own()})
	if err != nil {
		return
	}
	defer lease.Release()
	if err = backend.Barrier(func(sql string) error { _, err := lease.Conn.Script(ctx, sql); return err }); err == nil {
		o.Release()
	} else if ctx.Err() != nil {
		p.stopAbandoned(lease.Conn)
	}
}
