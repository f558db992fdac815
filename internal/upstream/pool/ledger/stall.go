package ledger

import "time"

// A flush waits for no lock and no client. So if several are out and none comes back, commits are waiting for the disk or a standby.
// Each new backend would wait there too, and all would then fight over the backlog. See journal/busy-backends.md.

const (
	stalledFlushes = 2
	// A stall that lasts longer may last for good, and statements that store nothing should then get past it.
	longestStall = 3 * time.Second
	// Until then all nodes together add a backend only so often, in case those flushes are merely slow.
	stallPause, longestStallPause = 100 * time.Millisecond, time.Second
)

// stalls reports whether flushes have lately ceased to come back.
func (l *Ledger) stalls(now time.Time) bool {
	if l.budget.leased[Flush] < stalledFlushes || now.Sub(l.flushed) < warmAfter {
		return false
	}
	return l.count(func(s *Slot) bool {
		age := now.Sub(s.since)
		return s.Out() && s.queue.class == Flush && !s.queue.waits() && !s.cold && age >= warmAfter && age < longestStall
	}) >= stalledFlushes
}

// noteFlushed takes the end of a flush's lease. The backlog of a stall is given as long as that has lasted.
func (l *Ledger) noteFlushed(s *Slot) {
	if l.stalls(l.now) && !s.queue.waits() {
		l.backlogTill = l.now.Add(min(l.now.Sub(s.since), longestStall))
	}
	l.flushed = l.now
}

// strainedByStall reports whether a stall, or its backlog, is why requests wait.
func (l *Ledger) strainedByStall(now time.Time) bool {
	return now.Before(l.backlogTill) || l.stalls(now)
}

// sitsOutStall reports whether a use that has backends should wait for those.
func (l *Ledger) sitsOutStall(q *queue, now time.Time) bool {
	pause := min(time.Duration(l.limits.Nodes)*stallPause, longestStallPause)
	has := func(s *Slot) bool { return s.kind == q.kind && s.startup == q.startup && (s.Returns() || s.LogsIn()) }
	early := l.stalls(now) && now.Sub(l.flushed)-warmAfter < pause
	return (early || l.strainedByStall(now) && now.Sub(q.group.dialled) < pause) && q.group.Has(has)
}
