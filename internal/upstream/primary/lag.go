package primary

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// This file has the looks by which an upstream that wants a standby feeds its trails.

const (
	// endedAgoSQL has no answer if the primary's clock is clearly ahead.
	endedAgoSQL = backend.Alike + "SELECT CASE WHEN ago > -1 THEN abs(ago)::numeric END FROM date_part('epoch', clock_timestamp() - pg_last_xact_replay_timestamp()) ago"
	snapshotSQL = "SELECT pg_catalog.pg_current_snapshot()"
)

// LagSeconds returns that of the standby in use, as of the last check. It is infinite if nothing is known.
func (u *Upstream) LagSeconds() float64 {
	if lag := u.lag.Load(); lag != nil && *lag != unknownLag {
		return lag.Seconds()
	}
	return math.Inf(1)
}

var errLags = fmt.Errorf("%w: it is not known to be within max-lag of the primary", backend.ErrNotPrimary)

// checkLag is the health check's part. Before it gives up a standby it asks the other hosts, since the node itself may have been held up.
func (u *Upstream) checkLag(ctx context.Context, c *backend.Conn) error {
	q, limit := questions{conn: c}, u.Config().MaxLag
	detach := context.AfterFunc(ctx, c.Close)
	u.followStandby(&q, Place{Address: c.Address, System: u.System()})
	if !detach() {
		return ctx.Err()
	} else if q.err != nil {
		return q.err
	}
	lag := u.trails.lag(c.Address, time.Now())
	if limit > 0 && lag > limit {
		u.lookAround(ctx)
		lag = u.trails.lag(c.Address, time.Now())
	}
	u.mu.Lock()
	u.memory.Current = time.Now().Add(-lag)
	u.mu.Unlock()
	if u.lag.Store(&lag); limit > 0 && lag > limit {
		u.lags.Store(true)
		return errLags
	}
	return nil
}

func (u *Upstream) followStandby(q *questions, at Place) {
	r := replayed{Run: Run{at, q.conn.Started}, outcomes: parseOutcomes(q.ask(outcomesSQL, 2)), lastEnded: q.moment(endedAgoSQL), Replay: q.readReplay()}
	if row := q.ask(receivedSQL, 2); row != nil {
		r.Timeline = q.number(row[0])
	}
	if r.at = time.Now(); q.err == nil {
		u.trails.noteStandby(r)
	}
}

// followPrimary takes a login at a host that is no standby.
func (u *Upstream) followPrimary(c *backend.Conn, address string) {
	q, w := questions{conn: c}, written{Run: Run{Place{Address: address}, c.Started}, at: time.Now()}
	if row := q.ask(systemSQL, 1); row != nil {
		w.System = row[0]
	}
	if row := q.ask(snapshotSQL, 1); row != nil {
		w.snapshot, w.outcomes = row[0], parseOutcomes(q.ask(outcomesSQL, 2))
	}
	if row := q.ask(writtenSQL, 2); row != nil {
		w.Timeline, w.lsn = q.number(row[0]), q.number(row[1])
		u.trails.notePrimary(w)
	}
}

// lookAhead has the host's trail brought up to date.
func (u *Upstream) lookAhead(ctx context.Context, address string) {
	if a := u.visit(ctx, address, u.ownCaller()); a.conn != nil {
		a.conn.Quit()
	}
}

// lookAround is lookAhead at all other hosts. One that is silent does not cost the check its time.
func (u *Upstream) lookAround(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, u.Config().ConnectTimeout/2)
	defer cancel()
	var looks sync.WaitGroup
	for _, address := range u.preferred()[1:] {
		looks.Go(func() { u.lookAhead(ctx, address) })
	}
	looks.Wait()
}
