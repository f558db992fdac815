package primary

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A server that was restored, or a standby that was promoted without the latest commits, gives out their IDs again, of rows
// and of objects. Applications and drivers keep those for as long as they are connected, so no client that may have seen one outlives that.

// Moment places an event among the health checks. It rises as each begins, and is never zero.
type Moment uint64

// always is the moment before all others.
const always Moment = 1

// milestone says that all which anyone saw before a moment is in the log up to lsn.
type milestone struct {
	lsn    uint64
	before Moment
}

// history follows the primary's commits from one health check to the next.
type history struct {
	of       Run
	tally    tally
	flushed  uint64   // at the latest check
	received receipts // see noteStandby
	rewinds  uint64   // how many primaries have lacked what a check had seen

	checks            atomic.Uint64
	latest, preceding milestone
	snapshot          string // at the latest
	doubt             Moment // see TakeDoubt
	unmeasured        bool   // that doubt is only for want of a position
}

// progressSQL also says whether no transaction that has written is still open, as one is that waits for a standby.
const progressSQL = `SELECT lsn OPERATOR(pg_catalog.-) '0/0', xmax, pg_catalog.age(xmin::pg_catalog.xid) OPERATOR(pg_catalog.=) 0, s
FROM pg_catalog.pg_current_wal_flush_lsn() lsn, pg_catalog.pg_current_snapshot() s,
pg_catalog.pg_snapshot_xmin(s) xmin, pg_catalog.pg_snapshot_xmax(s) xmax`

func (h *history) nextMoment() Moment { return Moment(h.checks.Add(1) + 1) }

// Now returns the present moment.
func (u *Upstream) Now() Moment { return Moment(u.history.checks.Load() + 1) }

// flushed returns how far the primary's log went at the latest check.
func (u *Upstream) flushed() uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.history.flushed
}

// TakeDoubt returns the moment from which clients may have seen commits that the primary lacks, once. Zero is none.
// Where the servers withhold their positions, a planned switchover is taken to have lost nothing.
func (u *Upstream) TakeDoubt(planned bool) (since Moment) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if since, u.history.doubt = u.history.doubt, 0; planned && u.history.unmeasured {
		return 0
	}
	return since
}

// resume begins the history of a new run, and reports whether that has lost commits which a check had seen. It needs u.mu.
func (u *Upstream) resume(p *Progress, seen Sighting, next answer) (rewound bool) {
	h := &u.history
	h.unmeasured = h.doubt == 0 && (next.Resumed == Resumption{} || p.Position == Position{})
	switch {
	case h.of.Started == "", next.Started == h.of.Started && !u.Config().Standby:
	case u.Config().Standby: // it may be behind what clients have read
		h.rewinds++
	case next.Resumed.lacks(p.Position), h.of.succeeds(next.Place):
		rewound = next.mayBeOf(h.of.Place)
		h.rewinds++
	default:
		if since := h.lostSince(*p, seen, next, u.hasSoleStandby()); since != 0 {
			h.doubt = min(cmp.Or(h.doubt, since), since)
		}
	}
	if next.Resumed.lacks(p.Position) || rewound {
		p.Position = Position{}
	}
	p.Confirmed, p.Alive = p.Position, time.Now()
	h.of, h.flushed, h.snapshot, h.tally = next.Run, 0, "", tally{}
	h.received, h.preceding, h.latest = nil, milestone{}, milestone{next.Resumed.LSN, h.nextMoment()}
	return rewound
}

// lostSince returns the moment from which a client may have been told of a commit that the next run lacks, or zero if
// it has them all. Every client that was answered since then is ended, so whatever proves more of a successor belongs here.
func (h *history) lostSince(p Progress, seen Sighting, next answer, soleStandby bool) Moment {
	promoted := next.succeeds(h.of.Place) || seen.Standby
	// Its recovery ended where it left the primary's history, and not after a crash in a history of its own.
	forkIsKnown := !next.Resumed.Clean && (next.Timeline == 0 || next.Timeline != h.of.Timeline) && (seen.Standby || !seen.Writes && next.Born.Before(p.Alive))
	switch {
	case promoted && !forkIsKnown, !promoted && next.traces.ranUnseen(h.tally, p.Alive):
		return always
	case promoted && soleStandby && next.Born.Before(p.Alive):
		return 0
	case promoted && !seen.sharesHistory(next.Timeline, h.of): // its log may be longer, and of another branch
		return always
	case next.Place == h.of.Place && next.Born.After(p.Alive) && h.received.areWithin(next.Resumed.LSN, next.Born):
		return 0
	case next.Resumed.Clean && h.latest.lsn != 0 && h.latest.lsn <= next.Resumed.LSN: // it was shut down, with all that it had
		return 0
	}
	// Nothing tells a crash from the restore of a snapshot that was taken a moment before it.
	since := always
	for _, m := range []milestone{h.preceding, h.latest} {
		if m.lsn != 0 && m.lsn <= next.Resumed.LSN {
			since = m.before
		}
	}
	return since
}

// hasSoleStandby reports whether each commit has waited for the only standby that can follow the primary.
func (u *Upstream) hasSoleStandby() bool {
	mark := u.LastMark()
	return mark != nil && mark.Standby && !mark.Several && len(u.Hosts()) <= 2
}

// noteStandby notes how much such a standby has received since the primary failed, if it has run since before that.
func (u *Upstream) noteStandby(reports []Report) {
	u.mu.Lock()
	defer u.mu.Unlock()
	h, m := &u.history, u.memory
	for _, r := range reports {
		follows := r.State == Standby && r.System == m.System && r.Born.Before(m.Alive) && 0 < m.LSN && m.LSN <= r.LSN
		if follows && u.hasSoleStandby() {
			h.received = h.received.with(receipt{r.LSN, r.Answered})
		}
	}
}

// receipt is how much of the log a standby had at one time.
type receipt struct {
	lsn uint64
	at  time.Time
}

// receipts are in the order of the log.
type receipts []receipt

func (rs receipts) with(r receipt) receipts {
	const most = 64
	if len(rs) > 0 && r.lsn <= rs[len(rs)-1].lsn {
		return rs
	}
	return append(rs[max(0, len(rs)-most+1):], r)
}

// areWithin reports whether a run that began at born has recovered, up to lsn, all that the standby had from the one before.
// A later receipt may include the new run's log, so the last before born counts, or else the first.
func (rs receipts) areWithin(lsn uint64, born time.Time) bool {
	for i, r := range slices.Backward(rs) {
		if i == 0 || r.at.Before(born) {
			return r.lsn <= lsn
		}
	}
	return false
}

// pass takes what a check has read. While no transaction ends, the log that a successor needs does not grow.
func (h *history) pass(m milestone, snapshot string) {
	if snapshot == h.snapshot {
		h.latest.before = m.before
	} else {
		h.preceding, h.latest, h.snapshot = h.latest, m, snapshot
	}
}

// advance takes what a check has read. While writers are at work, only the log up to the check before is sure to be acknowledged.
func (h *history) advance(kept *Position, now Position, quiet bool) {
	switch {
	case quiet:
		*kept = now
	case now.XID > kept.XID:
		*kept = Position{max(kept.LSN, h.flushed), now.XID}
	}
	h.flushed = now.LSN
}

// followHistory is the health check's part.
func (u *Upstream) followHistory(ctx context.Context, c *backend.Conn) error {
	began, moment := time.Now(), u.history.nextMoment()
	rows, err := c.QueryIfAllowed(ctx, progressSQL)
	switch {
	case err != nil:
		return err
	case rows == nil:
		u.blindToLoss.Do(func() {
			u.log.Warn("cannot read the position in the log, so a restart of the primary outside a pause disconnects all clients")
		})
		return nil
	case len(rows) != 1 || len(rows[0]) != 4:
		return backend.ErrShape
	}
	var q questions
	row := rows[0]
	now := Position{q.number(row[0]), q.number(row[1])}
	u.mu.Lock()
	defer u.mu.Unlock()
	if h := &u.history; q.err == nil && c.Generation == u.Generation() && moment > h.latest.before {
		u.memory.Alive, h.received = began, nil
		h.advance(&u.memory.Position, now, row[2] == "t" && row[3] != h.snapshot)
		h.pass(milestone{now.LSN, moment}, row[3])
	}
	return q.err
}
