package primary

import (
	"errors"
	"slices"
	"time"
)

// A standby replays a server's log only if that continues its own. So one that all commits waited for vouches for a primary that has
// crashed, once it has replayed past the end of that one's recovery. Commits wait for it anyway, so only reads lose by waiting too.

// rejoinWait is a little over the default wal_retrieve_retry_interval.
const rejoinWait = 7 * time.Second

var errRejoining = errors.New("the primary has recovered from a crash, and its synchronous standby has yet to follow it; clients can stay if it does")

// hasRecovered reports whether a run at the primary's address has at least as much log as that standby had from the one before.
func (h *history) hasRecovered(p Progress, next answer) bool {
	return next.Address == h.of.Address && next.Born.After(p.Alive) && h.received.areWithin(next.Resumed.LSN, next.Born)
}

// isVouched reports whether it has also shown that it is no copy.
func (h *history) isVouched(p Progress, next answer) bool {
	sealed := h.latest.lsn != 0 && h.latest.lsn <= next.Resumed.LSN && slices.Contains(next.seals.commits, h.latest.seal)
	return (sealed || next.rejoined) && h.hasRecovered(p, next)
}

// awaitStandby notes in next whether the standby has rejoined it, and fails while that is worth waiting for.
func (r *roll) awaitStandby(next *answer) error {
	u := r.u
	u.mu.Lock()
	defer u.mu.Unlock()
	h, m := &u.history, u.memory
	i := slices.IndexFunc(r.answers, func(a answer) bool { return h.isMember(m, a.Report) && h.quorum.waitsFor(m.slotOf(a.Report), a.LSN) })
	if i < 0 || !h.hasRecovered(m.Progress, *next) || next.seals.scans.spells(h.of.Started) {
		return nil
	}
	if h.recovered.IsZero() {
		h.recovered = time.Now()
	}
	next.rejoined = r.answers[i].replay.lsn > next.Resumed.LSN
	if next.rejoined || slices.Contains(next.seals.commits, h.latest.seal) || r.orders.Named != "" || time.Since(h.recovered) > rejoinWait {
		return nil
	}
	return errRejoining
}
