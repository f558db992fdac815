package backend

import (
	"cmp"
	"context"
	"strconv"
	"sync/atomic"
	"time"
)

// A server that was restored, or a standby that was promoted without the latest commits, gives out their IDs again, of rows
// and of objects. Applications and drivers keep those for as long as they are connected, so no client that may have seen one outlives that.

// position is a place in a cluster's history. It is zero if the server does not tell.
type position struct {
	lsn uint64
	xid uint64 // the first that had not finished
}

// resumption is where a server's last recovery ended. If it has had none, its latest checkpoint stands in.
type resumption struct {
	position
	clean bool // it has had none, so its log may have grown since it was restored or promoted
}

// lacks reports whether the server has lost transactions from before other.
// The log alone grows without any, and a checkpoint may be older than the end of a recovery.
func (r resumption) lacks(other position) bool {
	return r != resumption{} && r.xid < other.xid && (r.clean || r.lsn < other.lsn)
}

// Moment places an event among the health checks. It rises as each begins, and is never zero.
type Moment uint64

// milestone says that all which anyone saw before a moment is in the log up to lsn.
type milestone struct {
	lsn    uint64
	before Moment
}

// progress is how far the primary had got at a check.
type progress struct {
	kept  position
	wrote time.Time
}

// history follows the primary's commits from one health check to the next.
type history struct {
	of      Appointment // the server
	began   time.Time   // when it was chosen
	alive   time.Time   // when it was last known to run
	run     Start
	tally   tally
	wrote   time.Time // a transaction has ended since
	kept    position  // a synchronous standby has this much too
	flushed uint64    // at the latest check
	rewinds uint64    // how many primaries have lacked what was kept

	confirmed progress // as of the last check at which a commit could be confirmed

	checks            atomic.Uint64
	latest, preceding milestone
	snapshot          string // at the latest
	doubt             Moment // see TakeDoubt
	unmeasured        bool   // that doubt is only for want of a position
}

const (
	resumedSQL = alike + `SELECT COALESCE(pg_last_wal_replay_lsn(), checkpoint_lsn) - '0/0',
(split_part(next_xid, ':', 1)::int8 << 32) + split_part(next_xid, ':', 2)::int8, pg_last_wal_replay_lsn() IS NULL,
CASE WHEN redo_lsn = checkpoint_lsn THEN date_part('epoch', now() - checkpoint_time)::numeric END FROM pg_control_checkpoint()`

	// recoveredSQL gives the age of the server's statistics, if a recovery has discarded them. Only that gives all kinds one time.
	recoveredSQL = alike + `SELECT (SELECT date_part('epoch', now() - stats_reset)::numeric FROM pg_stat_get_archiver() JOIN pg_stat_get_wal() USING (stats_reset)
WHERE stats_reset = pg_stat_get_bgwriter_stat_reset_time())`

	// progressSQL also says whether no transaction that has written is still open, as one is that waits for a standby.
	progressSQL = `SELECT lsn OPERATOR(pg_catalog.-) '0/0', xmax, pg_catalog.age(xmin::pg_catalog.xid) OPERATOR(pg_catalog.=) 0, s
FROM pg_catalog.pg_current_wal_flush_lsn() lsn, pg_catalog.pg_current_snapshot() s,
pg_catalog.pg_snapshot_xmin(s) xmin, pg_catalog.pg_snapshot_xmax(s) xmax`
)

func readPosition(row []string) (p position, err error) {
	if p.lsn, err = strconv.ParseUint(row[0], 10, 64); err == nil {
		p.xid, err = strconv.ParseUint(row[1], 10, 64)
	}
	return p, err
}

func (c *Conn) readResumed() error {
	row, err := c.readRow(resumedSQL, 4)
	if row != nil {
		c.resumed.clean = row[2] == "t"
		c.resumed.position, err = readPosition(row)
	}
	if err != nil || !c.resumed.clean {
		return err
	}
	if row[3] != "" { // the latest checkpoint is a shutdown's
		if c.stopped, err = secondsAgo(row[3]); err != nil {
			return err
		}
	}
	if row, err = c.readRow(recoveredSQL, 1); row != nil && row[0] != "" {
		c.recovered, err = secondsAgo(row[0])
	}
	return err
}

func (h *history) nextMoment() Moment { return Moment(h.checks.Add(1) + 1) }

// Now returns the present moment.
func (u *Upstream) Now() Moment { return Moment(u.history.checks.Load() + 1) }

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

// sureOfStandby reports whether each commit has waited for the only standby that can follow the primary.
func (u *Upstream) sureOfStandby() bool {
	mark := u.commits.mark.Load()
	return mark != nil && mark.Standby && !mark.Several && len(u.target.Load().hosts) <= 2
}

// resume takes the first backend of a new primary, and reports whether that has lost commits which any client may have seen.
func (h *history) resume(c *Conn, synchronous bool) (rewound bool) {
	next := c.appointment()
	forked := h.of.Timeline != 0 && next.Timeline != 0 && next.Timeline != h.of.Timeline
	h.unmeasured = h.doubt == 0 && (c.resumed == resumption{} || h.kept == position{})
	switch since := Moment(1); {
	case h.of.Started == "", next.Started == h.of.Started:
	case c.resumed.lacks(h.kept), forked && next.Timeline < h.of.Timeline:
		h.kept, rewound = position{}, true
		h.rewinds++
	case h.kept != position{} && c.recovered.After(h.alive): // in a run that the node has missed, so nothing tells up to where
		h.doubt = since
	case next.Place == h.of.Place && c.tally.isBehind(h.tally):
		h.doubt = since
	case next.Place == h.of.Place, synchronous && !c.resumed.clean:
	case forked && c.resumed.clean: // nothing tells where
		h.doubt = since
	default:
		for _, m := range []milestone{h.preceding, h.latest} {
			if m.lsn != 0 && m.lsn <= c.resumed.lsn {
				since = m.before
			}
		}
		h.doubt = min(cmp.Or(h.doubt, since), since)
	}
	if h.alive.Before(c.born) { // or it has run all along, as across an upgrade
		h.run = c.start(h.alive)
	} else if next.Place != h.of.Place && h.of.Started != "" {
		h.run = Start{}
	}
	h.confirmed = progress{h.kept, h.wrote}
	h.of, h.began, h.alive, h.flushed, h.snapshot = next, time.Now(), time.Now(), 0, ""
	h.preceding, h.latest, h.tally = milestone{}, milestone{c.resumed.lsn, h.nextMoment()}, tally{}
	return rewound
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
func (h *history) advance(now position, quiet bool) {
	switch {
	case quiet:
		h.kept = now
	case now.xid > h.kept.xid:
		h.kept = position{max(h.kept.lsn, h.flushed), now.xid}
	}
	h.flushed = now.lsn
}

// followHistory is the health check's part.
func (u *Upstream) followHistory(ctx context.Context, c *Conn) error {
	if c.hidesProgress {
		return nil
	}
	began, moment := time.Now(), u.history.nextMoment()
	rows, err := c.QueryPrepared(ctx, progressSQL)
	if c.hidesProgress = Withheld(err); c.hidesProgress {
		u.blindToLoss.Do(func() {
			u.log.Warn("cannot read the position in the log, so clients may stay connected across a restore", "error", err)
		})
		return nil
	} else if err != nil {
		return err
	} else if len(rows) != 1 || len(rows[0]) != 4 {
		return errShape
	}
	now, err := readPosition(rows[0])
	u.mu.Lock()
	defer u.mu.Unlock()
	if h := &u.history; err == nil && c.Generation == u.Generation() && moment > h.latest.before {
		if h.snapshot != "" && h.snapshot != rows[0][3] {
			h.wrote = h.alive
		}
		h.alive = began
		h.advance(now, rows[0][2] == "t" && rows[0][3] != h.snapshot)
		h.pass(milestone{now.lsn, moment}, rows[0][3])
		if mark := u.commits.mark.Load(); mark == nil || !mark.Standby || !mark.Absent {
			h.confirmed = progress{h.kept, h.wrote}
		}
	}
	return err
}
