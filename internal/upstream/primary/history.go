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

// milestone bounds all that anyone saw before a moment, as a backend.Bookmark does.
type milestone struct {
	lsn, horizon uint64
	before       Moment
	seal         commitSeal
	snapshot     string // which transactions had ended
	quiet        bool   // no transaction that has written was open
}

// history follows the primary's commits from one health check to the next.
type history struct {
	of        Run
	senders   senders   // at the latest check
	flushed   uint64    // likewise
	awaits    bool      // commits wait for some standby
	fileSize  uint64    // wal_segment_size
	looked    Moment    // when the latest check that was answered began
	attached  time.Time // when the senders last changed
	received  receipts  // see noteStandbys
	recovered time.Time // when awaitStandby began
	rewinds   uint64    // how many primaries have lacked what a check had seen

	recoveredTo, crashes atomic.Uint64 // of the present run; see noteRecovery
	told                 bool          // a login has shown the first

	checks     atomic.Uint64
	milestones []milestone // since the run began; see pass
	lineage    Lineage
	snapshot   string  // at the latest
	doubts     []Doubt // see TakeDoubts
	lastDoubt  Doubt   // about the present run
	excused    Moment  // a pause that took hold before this lifts that
}

// progressSQL also says whether no transaction that has written is still open, as one is that waits for a standby.
const progressSQL = `SELECT lsn OPERATOR(pg_catalog.-) '0/0', ` + backend.StandbySQL + `, pg_catalog.age(xmin::pg_catalog.xid) OPERATOR(pg_catalog.=) 0, s,
` + backend.LogEndSQL + ` OPERATOR(pg_catalog.-) '0/0', ` + backend.HorizonSQL + `, pg_catalog.pg_size_bytes(pg_catalog.current_setting('wal_segment_size'))
FROM pg_catalog.pg_current_wal_flush_lsn() lsn, pg_catalog.pg_current_snapshot() s, pg_catalog.pg_snapshot_xmin(s) xmin`

func (h *history) nextMoment() Moment { return Moment(h.checks.Add(1) + 1) }

// Now returns the present moment.
func (u *Upstream) Now() Moment { return Moment(u.history.checks.Load() + 1) }

// flushed returns how far the primary's log went at the latest check.
func (u *Upstream) flushed() uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.history.flushed
}

func (u *Upstream) lastSenders() senders {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.history.senders
}

// TakeDoubts returns each once. It takes when a pause took hold, or zero. A switchover has lost nothing if the primary has passed a check
// since then, and the successor's log ends where that saw the primary's, or the servers withhold their positions.
func (u *Upstream) TakeDoubts(stillSince Moment) (doubts []Doubt) {
	u.mu.Lock()
	defer u.mu.Unlock()
	h := &u.history
	if doubts, h.doubts = h.doubts, nil; stillSince != 0 && stillSince < h.excused && len(doubts) > 0 {
		h.lastDoubt = Doubt{empties: true}
		return []Doubt{h.lastDoubt}
	}
	return doubts
}

// IsOvertaken reports whether the primary has changed or crashed since a bookmark.
func (u *Upstream) IsOvertaken(b backend.Bookmark) bool {
	return b.Generation != u.Generation() || b.RecoveredTo < u.history.recoveredTo.Load()
}

// DoubtSince returns that about such a one.
func (u *Upstream) DoubtSince(b backend.Bookmark) Doubt {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.Generation()-b.Generation+u.history.crashes.Load() > 1 {
		return Doubt{empties: true, since: always, drawsSince: always}
	}
	return u.history.lastDoubt
}

// noteRecovery takes where a login has found the present run's last recovery to end. The crash of one process leaves the start
// time as it was, yet loses the commits that were not on the disk. It needs u.mu.
func (h *history) noteRecovery(end uint64) {
	switch {
	case end == backend.Untold, h.told && end <= h.recoveredTo.Load():
		return
	case !h.told: // it may have crashed since the run began
		h.told = true
		h.lineage.lose(always, h.nextMoment())
		h.recoveredTo.Store(end)
		return
	}
	h.noteCrash(end)
}

// noteRecount takes the only sign of a crash that a login may get. It needs u.mu.
func (h *history) noteRecount() {
	if h.told { // the next login of a role that is told judges the clients
		h.lineage.lose(always, h.nextMoment())
	} else {
		h.noteCrash(0)
	}
}

// noteCrash takes where the recovery has ended, or 0 if that is not known.
func (h *history) noteCrash(end uint64) {
	h.lastDoubt = h.doubtOf(Progress{}, Sighting{}, answer{vouched: Heritage{LSN: end}})
	h.lastDoubt.inPlace, h.excused = true, 0
	h.doubts, h.snapshot = append(h.doubts, h.lastDoubt), ""
	h.beginAt(end)
	h.lineage.lose(h.lastDoubt.since, h.latest().before)
	h.crashes.Add(1)
	h.recoveredTo.Store(end)
}

// resume begins the history of a new run, and reports whether that has lost commits which a check had seen. It needs u.mu.
func (u *Upstream) resume(p *Progress, seen Sighting, next answer) (rewound bool) {
	h, was, rewinds := &u.history, u.history.of.Started, u.history.rewinds
	if h.excused = 0; len(h.doubts) == 0 && (next.Resumed == Resumption{} || h.flushed == 0 || h.endsAlike(*p, seen, next)) {
		h.excused = h.looked
	}
	switch h.lastDoubt = (Doubt{}); {
	case h.of.Started == "", next.Started == h.of.Started && !u.Config().Standby:
	case u.Config().Standby: // it may be behind what clients have read
		h.rewinds++
	case next.lacks(p.Confirmed), h.of.succeeds(next.Place):
		rewound = next.mayBeOf(h.of.Place)
		h.rewinds++
	case !next.seals.scans.spells(h.of.Started), slices.ContainsFunc(p.Replied, next.lacks): // otherwise it was shut down, with all that it had
		h.lastDoubt = h.doubtOf(*p, seen, next)
		h.doubts = append(h.doubts, h.lastDoubt)
	}
	now := h.nextMoment()
	if h.rewinds != rewinds {
		h.lineage.lose(always, now)
	} else if h.lastDoubt.since != 0 {
		h.lineage.lose(h.lastDoubt.since, now)
	}
	if p.Alive = time.Now(); rewound {
		*p = Progress{Alive: p.Alive}
	} else if next.Started != was {
		p.giveUp(next.Report)
	}
	h.of, h.looked, h.flushed, h.snapshot, h.senders, h.recovered = next.Run, 0, 0, "", senders{}, time.Time{}
	if h.crashes.Store(0); next.Started != was {
		end := next.conn.RecoveredTo()
		if h.told = end != backend.Untold; !h.told {
			end = 0
		}
		h.recoveredTo.Store(end)
	}
	h.received = nil
	h.beginAt(next.Resumed.LSN)
	if m := next.seals.opening; m.snapshot != "" {
		m.before = h.latest().before
		h.pass(m)
	}
	return rewound
}

// sharedWith returns how much of the primary's log the next run is known to have.
// Being ahead of the primary proves nothing by itself, since a copy may have got there by a history of its own.
func (h *history) sharedWith(p Progress, seen Sighting, next answer) Heritage {
	fork, slot := next.Resumed.LSN, cmp.Or(seen.Slot, next.Slot)
	if h.isPromoted(p, seen, next) && (seen.Follows == h.of.Started || next.Born.Before(p.Alive) && h.senders.feed(slot, fork)) {
		return Heritage{fork, seen.Settled}
	}
	return next.vouched
}

// doubtOf returns which replies may have told of a commit that the next run lacks.
// Their clients are ended, so whatever proves more of a successor belongs here.
func (h *history) doubtOf(p Progress, seen Sighting, next answer) Doubt {
	d := Doubt{empties: true, since: always, drawsSince: always, shared: h.sharedWith(p, seen, next), commits: next.commits}
	for _, m := range h.milestones {
		sealed := slices.Contains(next.seals.commits, m.seal)
		if d.shared.has(m.lsn, m.horizon) || sealed && m.lsn <= next.Resumed.LSN {
			d.since, d.drawsSince = m.before, m.before
		} else if sealed && m.snapshot == next.seals.snapshot {
			d.since = m.before
		}
	}
	return d
}

// isPromoted reports whether the next run's recovery has ended in a promotion to the next timeline, and not after a crash in a history of its own.
func (h *history) isPromoted(p Progress, seen Sighting, next answer) bool {
	isNext := next.Timeline == h.of.Timeline+1 || next.Timeline == 0 && seen.Standby
	return isNext && !next.Resumed.Clean && (seen.Standby || !seen.Writes && next.Born.Before(p.Alive))
}

// endsAlike reports whether a promoted server's log is the primary's as of the last check, but for what a shutdown adds: a checkpoint, which an archive puts in a new file.
func (h *history) endsAlike(p Progress, seen Sighting, next answer) bool {
	if h.flushed == 0 || !h.isPromoted(p, seen, next) {
		return false
	}
	const checkpoint = 1 << 10
	lsn, nextFile := next.Resumed.LSN, h.flushed-h.flushed%h.fileSize+h.fileSize
	return Heritage{lsn, seen.Settled}.has(h.latest().lsn, h.latest().horizon) && (lsn < h.flushed+checkpoint || nextFile <= lsn && lsn < nextFile+checkpoint)
}

// descends reports whether a promoted server is known to continue the primary's history, by the evidence on which clients would stay.
func (h *history) descends(p Progress, seen Sighting, next answer, paused bool) bool {
	return h.sharedWith(p, seen, next).LSN != 0 || paused && h.endsAlike(p, seen, next)
}

func (m Memory) slotOf(r Report) string { return cmp.Or(r.Slot, m.sighting(r.Run).Slot) }

func (h *history) beginAt(lsn uint64) { h.milestones = []milestone{{lsn: lsn, before: h.nextMoment()}} }

func (h *history) latest() (m milestone) {
	if n := len(h.milestones); n > 0 {
		m = h.milestones[n-1]
	}
	return m
}

// mostMilestones outlast a minute or two in which a standby gets nothing.
const mostMilestones = 256

// pass takes what a check has read. While no transaction writes, what a successor needs does not grow.
func (h *history) pass(m milestone) {
	n, last := len(h.milestones), h.latest()
	if n > 0 && last.quiet && m.quiet && last.horizon == m.horizon {
		m.lsn, h.milestones = last.lsn, h.milestones[:n-1]
	} else if n == mostMilestones {
		h.milestones = slices.Delete(h.milestones, 1, 2)
	}
	h.milestones = append(h.milestones, m)
}

// place completes a commit that a check has found, by what the check before has seen. That one's commit is given too.
func (h *history) place(c, last Commit) Commit {
	switch c.Timeline = h.of.Timeline; {
	case h.snapshot == "":
	case int32(uint32(c.Horizon-h.latest().horizon)) > 0: // it had not begun, as the server compares IDs
		c.After = h.flushed
	default:
		c.After = last.After
	}
	return c
}

// followHistory is the health check's part.
func (u *Upstream) followHistory(ctx context.Context, c *backend.Conn) error {
	began, moment := time.Now(), u.history.nextMoment()
	rows, err := c.QueryIfAllowed(ctx, progressSQL)
	switch {
	case err != nil:
		return err
	case rows == nil:
		u.mu.Lock()
		if c.Generation == u.Generation() {
			u.history.looked = moment
		}
		u.mu.Unlock()
		u.blindToLoss.Do(func() {
			u.log.Warn("cannot read the position in the log, so a crash or failover outside a pause disconnects all clients")
		})
		return nil
	case len(rows) != 1 || len(rows[0]) != 7:
		return backend.ErrShape
	}
	var q questions
	row := rows[0]
	r := reading{
		milestone: milestone{lsn: q.number(row[4]), horizon: c.Bookmark("", row[5]).Horizon, before: moment, seal: readCommitSeal(ctx, c), snapshot: row[3], quiet: row[2] == "t"},
		began:     began, awaits: row[1] == "t", flushed: q.number(row[0]), fileSize: q.number(row[6]),
	}
	if r.senders, err = readSenders(ctx, c, u.lastSenders()); err != nil { // or half a reading would replace the last before a crash
		return err
	}
	u.mu.Lock()
	ended := endedBetween(u.history.snapshot, r.snapshot)
	u.mu.Unlock()
	ended.older, ended.newer = slices.DeleteFunc(ended.older, u.isDispensable), slices.DeleteFunc(ended.newer, u.isDispensable)
	if r.commit, err = readCommit(ctx, c, ended, r.flushed); err != nil || q.err != nil {
		return cmp.Or(err, q.err)
	}
	if len(r.senders.all) > 0 || len(u.Hosts()) > 1 {
		u.WantBookmarks()
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if c.Generation == u.Generation() && moment > u.history.latest().before {
		u.takeReading(r)
	}
	return nil
}

// reading is what a check has found.
type reading struct {
	milestone
	began             time.Time
	senders           senders
	awaits            bool
	flushed, fileSize uint64
	commit            Commit // those since the check before
}

// takeReading needs u.mu.
func (u *Upstream) takeReading(r reading) {
	h, p := &u.history, &u.memory.Progress
	if r.senders.pids != h.senders.pids {
		h.attached = r.began
	}
	if r.commit != (Commit{}) {
		r.commit.Whole = r.commit.Whole && !r.awaits // or the log has commits that still wait
		p.Seen = h.place(r.commit, p.Seen)
	}
	// A commit counts unless it is known to have skipped the wait for a synchronous standby, as those of autovacuum and of
	// unlogged tables do. All that have waited lie within what some standby has.
	switch reach, known := r.senders.reach(); {
	case u.still.Load():
	case !known || !r.awaits || !h.awaits || r.senders.pids != h.senders.pids:
		p.Confirmed = p.Seen
	case reach > p.Seen.After:
		reach = max(reach, p.Confirmed.LSN)
		p.Confirmed = p.Seen
		p.Confirmed.LSN = min(reach, p.Seen.LSN)
	}
	h.pass(r.milestone)
	p.Alive, h.received, h.senders, h.awaits = r.began, nil, r.senders, r.awaits
	h.snapshot, h.looked, h.flushed, h.fileSize = r.snapshot, r.before, r.flushed, r.fileSize
	u.gatherReplies()
}
