package pool

import (
	"cmp"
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

// LeaveOrphansToPredecessor is for a process that an upgrade has started. The older one takes part in each pause,
// and is suspected like a killed one if it ends before LeavesNoOrphans holds.
func (p *Pool) LeaveOrphansToPredecessor() { p.orphans.Store(gate.SuspectOrphans(0)) }

// LeavesNoOrphans follows Abandon. It reports whether nothing of this process's can still commit, nor of any that has ended before.
func (p *Pool) LeavesNoOrphans() bool {
	return locked(p, p.quiesce) && !p.orphans.Load().MayCommit(true)
}

// watchOrphans is the health check's part.
func (p *Pool) watchOrphans(conn *backend.Conn) error {
	ctx, cancel := context.WithTimeout(p.ctx, p.connectTimeout())
	defer cancel()
	return cmp.Or(p.orphans.Load().Watch(ctx, conn), p.currentStrays().Watch(ctx, conn))
}

// currentStrays returns the orphans of the other nodes that have gone. Those of the latest include all that are left of earlier ones.
func (p *Pool) currentStrays() *gate.Orphans {
	p.straysMu.Lock()
	defer p.straysMu.Unlock()
	if p.strays != nil && !p.strays.MayCommit(true) {
		p.node.ForgetDepartures(p.strays.Since())
	}
	switch since := p.node.LastDeparture(); {
	case since.IsZero():
		p.strays = nil
		return gate.SuspectOrphans(0)
	case p.strays == nil || since.After(p.strays.Since()):
		p.strays = gate.SuspectStrays(since)
	}
	return p.strays
}

// orphanLookInterval is short enough to catch a busy client between two statements before a pause is overdue.
const orphanLookInterval = 25 * time.Millisecond

// outlastOrphans is a pause's part.
func (p *Pool) outlastOrphans(ctx context.Context) error { return p.outlast(ctx, p.orphans.Load) }

// OutlastStrays is the part of a pause of all nodes.
func (p *Pool) OutlastStrays(ctx context.Context) error {
	if p.node.FindPeers(ctx) != nil { // any may have gone
		p.SuspectOrphans()
		return p.outlastOrphans(ctx)
	}
	return p.outlast(ctx, p.currentStrays)
}

func (p *Pool) outlast(ctx context.Context, orphans func() *gate.Orphans) error {
	var looked time.Time
	return p.poll(ctx, func() bool {
		o := orphans()
		if o.MayCommit(true) && !o.Young() && time.Since(looked) > orphanLookInterval {
			looked = time.Now()
			p.monitor.Glance()
		}
		return !o.MayCommit(!p.gate.Down() && p.monitor.Health() == nil)
	}, func() error { return orphans().Overdue() })
}
