package pool

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A backend reports only the bad reloads that come after its login. So a stamp should be read on a hearer: one that was open at the stamp before.

func (s *slot) isHearer() bool { return s.conn != nil && s.opened.Before(s.group.stamped) }

// expectsHearer reports whether q reads stamps, all hearers are busy, and one should soon be back.
func (q *queue) expectsHearer(now time.Time) bool {
	return q.stamps && !q.group.has(func(s *slot) bool { return s.state == idle && s.isHearer() }) &&
		q.group.has(func(s *slot) bool { return s.returns() && s.isHearer() && now.Sub(s.since) < lenderPatience })
}

// queryStamp is QueryOwn, after which no earlier reload is left uncounted.
func (p *Pool) queryStamp(ctx context.Context, sql string, args ...string) (rows [][]string, err error) {
	var lease *Lease
	acquire := func() (_ *Lease, err error) {
		lease, err = p.acquire(ctx, use{class: Lookup, kind: backend.Own, stamps: true}, p.Own(), settings.Set{})
		if loginRefused(err) {
			lease, err = p.acquireFresh(ctx, p.Own(), backend.Own, request{})
		}
		return lease, err
	}
	err = p.lookUp(ctx, acquire, uncancelled(func(ctx context.Context, conn *backend.Conn) error {
		asked := time.Now()
		if rows, err = conn.QueryPrepared(ctx, sql, args...); err != nil {
			return err
		}
		p.mu.Lock()
		defer p.unlock()
		if !lease.slot.isHearer() {
			p.reloads.NoteBad()
		}
		if g := lease.slot.group; asked.After(g.stamped) {
			g.stamped = asked
		}
		return nil
	}))
	return rows, err
}
