package primary

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A server that was restored, or a standby that was promoted without the latest commits, gives out their IDs again, of rows
// and of objects. Applications and drivers keep those for as long as they are connected, so no client that may have seen one outlives that.

// Moment places an event among the health checks. It rises as each begins, and is never zero.
type Moment uint64

// The moments before and after all others.
const always, never Moment = 1, math.MaxUint64

// Doubt says from when on clients may have seen commits that the primary lacks. Zero is never.
type Doubt struct {
	all       Moment
	unchecked Moment // for replies that only a synchronous standby would vouch for
}

// Covers takes the last moment at which a client was told of any commit, and of an unchecked one.
func (d Doubt) Covers(told, unchecked Moment) bool {
	return d.all != 0 && told >= d.all || d.unchecked != 0 && min(told, unchecked) >= d.unchecked
}

func (d Doubt) with(other Doubt) Doubt {
	earlier := func(a, b Moment) Moment { return min(cmp.Or(a, b), cmp.Or(b, a)) }
	return Doubt{earlier(d.all, other.all), earlier(d.unchecked, other.unchecked)}
}

// milestone says that all which anyone saw before a moment is in the log up to lsn.
type milestone struct {
	lsn    uint64
	before Moment
	seal   commitSeal
}

// history follows the primary's commits from one health check to the next.
type history struct {
	of        Run
	senders   []sender // at the latest check
	quorum    quorum
	flushed   uint64    // at the latest check
	received  receipts  // see noteStandby
	readings  []reading // likewise
	recovered time.Time // when awaitStandby began
	rewinds   uint64    // how many primaries have lacked what a check had seen

	checks            atomic.Uint64
	latest, preceding milestone
	snapshot          string // at the latest
	doubt             Doubt  // see TakeDoubt
	excused           bool   // a planned switchover lifts that doubt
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

// TakeDoubt returns it once.
// A planned switchover has lost nothing if the successor's log ends with the primary's, or the servers withhold their positions.
func (u *Upstream) TakeDoubt(planned bool) (d Doubt) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if d, u.history.doubt = u.history.doubt, (Doubt{}); planned && u.history.excused {
		return Doubt{}
	}
	return d
}

// resume begins the history of a new run, and reports whether that has lost commits which a check had seen. It needs u.mu.
func (u *Upstream) resume(p *Progress, seen Sighting, next answer) (rewound bool) {
	h := &u.history
	h.excused = h.doubt == Doubt{} && (next.Resumed == Resumption{} || p.Position == Position{} || h.isPromoted(*p, seen, next) && h.endsAt(next.Resumed.LSN))
	switch {
	case h.of.Started == "", next.Started == h.of.Started && !u.Config().Standby:
	case u.Config().Standby: // it may be behind what clients have read
		h.rewinds++
	case next.Resumed.lacks(p.Position), h.of.succeeds(next.Place):
		rewound = next.mayBeOf(h.of.Place)
		h.rewinds++
	default:
		h.doubt = h.doubt.with(h.lostSince(*p, seen, next, u.Strays()))
	}
	if next.Resumed.lacks(p.Position) || rewound {
		p.Position = Position{}
	}
	p.Confirmed, p.Alive = p.Position, time.Now()
	h.of, h.flushed, h.snapshot, h.senders, h.quorum = next.Run, 0, "", nil, quorum{}
	u.RelyOn(nil)
	h.recovered = time.Time{}
	h.received, h.readings, h.preceding, h.latest = nil, nil, milestone{}, milestone{lsn: next.Resumed.LSN, before: h.nextMoment()}
	return rewound
}

// lostSince returns when a client may have been told of a commit that the next run lacks, given the count of backend.Strays.
// Every client that was answered since then is ended, so whatever proves more of a successor belongs here.
// Being ahead of the primary proves nothing by itself, since a copy may have got there by a history of its own.
func (h *history) lostSince(p Progress, seen Sighting, next answer, strays uint64) Doubt {
	fork, slot := next.Resumed.LSN, cmp.Or(seen.Slot, next.Slot)
	ranBeside := next.Born.Before(p.Alive)
	followed := h.isPromoted(p, seen, next) && (seen.Follows == h.of.Started || ranBeside && feeds(h.senders, slot, fork))
	has := func(m milestone) bool {
		return m.lsn != 0 && m.lsn <= fork && (followed || next.rejoined || next.vouched || slices.Contains(next.seals.commits, m.seal))
	}
	since := always
	for _, m := range []milestone{h.preceding, h.latest} {
		if has(m) {
			since = m.before
		}
	}
	switch {
	case next.seals.scans.spells(h.of.Started): // it was shut down, with all that it had
		return Doubt{}
	case strays != h.quorum.strays:
	case followed && ranBeside: // what it had received beyond the fork is no whole record
		return Doubt{max(since, h.quorum.coveredUntil(slot, max(fork, seen.LSN), h.readings)), since}
	case h.isVouched(p, next), next.vouched && len(h.quorum.all) > 0 && h.quorum.spare() == 0 && h.quorum.past <= fork:
		return Doubt{unchecked: since}
	}
	return Doubt{all: since}
}

// isPromoted reports whether the next run's recovery has ended in a promotion to the next timeline, and not after a crash in a history of its own.
func (h *history) isPromoted(p Progress, seen Sighting, next answer) bool {
	isNext := next.Timeline == h.of.Timeline+1 || next.Timeline == 0 && seen.Standby
	return isNext && !next.Resumed.Clean && (seen.Standby || !seen.Writes && next.Born.Before(p.Alive))
}

// endsAt reports whether a log is the primary's as of the last check, but for what a shutdown adds: a checkpoint, which an archive puts in a new file.
func (h *history) endsAt(lsn uint64) bool {
	const checkpoint, file = 1 << 10, 16 << 20
	nextFile := h.flushed - h.flushed%file + file
	return h.latest.lsn <= lsn && (lsn < h.flushed+checkpoint || nextFile <= lsn && lsn < nextFile+checkpoint)
}

// noteStandby notes how much the members of the quorum have received since the last check, if they have run since before that.
// The reports were asked for after a moment.
func (u *Upstream) noteStandby(reports []Report, asked Moment) {
	u.mu.Lock()
	defer u.mu.Unlock()
	h, m := &u.history, u.memory
	for _, r := range reports {
		if !h.isMember(m, r) {
			continue
		}
		slot := m.slotOf(r)
		if 0 < m.LSN && m.LSN <= r.LSN && h.quorum.waitsFor(slot, r.LSN) {
			h.received = h.received.with(receipt{r.LSN, r.Answered}, mostReceipts)
		}
		h.readings = slices.DeleteFunc(h.readings, func(old reading) bool { return old.slot == slot && old.lsn == r.LSN && old.at < asked })
		h.readings = append(h.readings[max(0, len(h.readings)-mostReceipts):], reading{slot, r.LSN, asked})
	}
}

// isMember reports whether a standby is in the quorum, and has run since before the last check.
func (h *history) isMember(m Memory, r Report) bool {
	return r.State == Standby && r.System == m.System && r.Born.Before(m.Alive) && feeds(h.quorum.all, m.slotOf(r), r.LSN)
}

func (m Memory) slotOf(r Report) string { return cmp.Or(r.Slot, m.sighting(r.Run).Slot) }

const mostReceipts = 64

// receipt is how much of the log a standby had at one time.
type receipt struct {
	lsn uint64
	at  time.Time
}

// receipts are in the order of the log.
type receipts []receipt

func (rs receipts) with(r receipt, most int) receipts {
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
	strays, senders := u.Strays(), readSenders(ctx, c)
	if c.Generation == u.Generation() {
		u.RelyOn(senders.reliable())
	}
	rows, err := c.QueryIfAllowed(ctx, progressSQL)
	switch {
	case err != nil:
		return err
	case rows == nil:
		u.blindToLoss.Do(func() {
			u.log.Warn("cannot read the position in the log, so a crash or failover outside a pause disconnects all clients")
		})
		return nil
	case len(rows) != 1 || len(rows[0]) != 4:
		return backend.ErrShape
	}
	var q questions
	row := rows[0]
	now, seal := Position{q.number(row[0]), q.number(row[1])}, readCommitSeal(ctx, c)
	u.mu.Lock()
	defer u.mu.Unlock()
	if h := &u.history; q.err == nil && c.Generation == u.Generation() && moment > h.latest.before {
		u.memory.Alive, h.received, h.readings = began, nil, nil
		h.advance(&u.memory.Position, now, row[2] == "t" && row[3] != h.snapshot)
		h.pass(milestone{now.LSN, moment, seal}, row[3])
		h.senders, h.quorum = senders.all, h.quorum.follow(senders, strays, now.LSN)
		h.quorum.demand(h.latest.lsn, began)
	}
	return q.err
}
