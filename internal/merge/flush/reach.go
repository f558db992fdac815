package flush

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A row that waits for a partition, or for a table that its functions use, would then run whatever the lock's holder has put there.
// So the check ahead of the rows waits for those locks first. But a row may not need them, and must not stand behind a long one.
// While one lasts, rows go without, and hardly wait. See journal/nothing-runs-twice.md.

const (
	// MaxReachLocks bounds those of one flush.
	MaxReachLocks = 256
	// reachPause is how long a table's flushes go without them after a failure.
	reachPause = time.Second
	// unlockedWait is how long they then wait for any lock.
	unlockedWait = 2 * time.Millisecond
	// A patient flush waits at most so long for them, and tries in between whether its row can do without.
	longestReachWait = 400 * time.Millisecond
	// After so many turns it waits without them, since it may need a place in the queue of a busy row.
	reachTries = 4
)

// reach is the locks that a table's rows may take besides its own.
type reach struct {
	Statement // whose Parse or Bind takes them. That plans nothing, and needs no right on the tables
	locks     int
}

func newReach(t *Table) reach {
	written, read := t.facts.Reach()
	var parts []string
	for i, name := range slices.Concat(written, read) {
		verb := "SELECT"
		if i < len(written) {
			verb = "DELETE"
		}
		parts = append(parts, fmt.Sprintf("t%d AS (%s FROM ONLY %s)", i, verb, name))
	}
	if parts == nil {
		return reach{}
	}
	return reach{Statement{SQL: "EXPLAIN WITH " + strings.Join(parts, ", ") + " SELECT", light: len(parts) < 16, table: t}, len(parts)}
}

// ReachLocks counts them.
func (t *Table) ReachLocks() int { return t.reach.locks }

func (t *Table) skipsLocks(now time.Duration) bool { return int64(now) < t.skipsLocksTill.Load() }

// hurryUnlocked shortens the waits of a flush that goes without some.
func (p *program) hurryUnlocked() {
	if p.backend.patient == nil && slices.ContainsFunc(p.tables, func(t *Table) bool { return t.skipsLocks(p.job.Now) }) {
		p.job.LockWait = min(p.job.LockWait, unlockedWait)
	}
}

// lockReach queues the locks of some tables' reach. It waits no longer than usual for them, even if its rows would.
func (p *program) lockReach(tables ...*Table) {
	patient, room, wait := p.backend.patient, p.job.ReachLocks, p.backend.patience.Lock
	if patient != nil {
		wait = patient.reachWait
	}
	differs := patient != nil || wait < p.job.LockWait
	for _, t := range tables {
		if t.reach.locks == 0 || t.reach.locks > room || patient == nil && t.skipsLocks(p.job.Now) || patient != nil && wait == 0 {
			continue
		}
		if differs && room == p.job.ReachLocks {
			p.set("lock_timeout", milliseconds(wait))
		}
		room -= t.reach.locks
		p.query(&t.reach.Statement, step{role: forReach, table: t, bindOnly: true})
	}
	if differs && room < p.job.ReachLocks {
		p.set("lock_timeout", millisecondsOrNone(p.job.LockWait))
	}
}
