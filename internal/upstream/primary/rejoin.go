package primary

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A standby replays a server's log only if that continues its own. So once it has replayed past the end of a crashed primary's recovery,
// the new run has all that the standby had from the one before. If commits wait for a standby anyway, only reads lose by waiting too.

// rejoinWait is a little over the default wal_retrieve_retry_interval.
const rejoinWait = 7 * time.Second

var errRejoining = errors.New("the primary has recovered from a crash, and its synchronous standby has yet to follow it; clients can stay if it does")

// noteStandbys notes how much the primary's standbys have received since the last check.
func (u *Upstream) noteStandbys(reports []Report) {
	u.mu.Lock()
	defer u.mu.Unlock()
	h, m := &u.history, u.memory
	for _, r := range slices.SortedFunc(slices.Values(reports), func(a, b Report) int { return cmp.Compare(b.LSN, a.LSN) }) {
		if h.hasFed(m, r) && 0 < m.Seen.floor() && m.Seen.floor() <= r.LSN {
			h.received = h.received.with(receipt{r.Started, r.Settled, r.LSN, r.Answered})
		}
	}
}

// hasFed reports whether a server has been seen to be the primary's standby, and has run since before the last check.
func (h *history) hasFed(m Memory, r Report) bool {
	follows := m.sighting(r.Run).Follows == h.of.Started || h.senders.feed(m.slotOf(r), r.LSN)
	return follows && r.State == Standby && r.System == m.System && r.Born.Before(m.Alive)
}

const mostReceipts = 64

// receipt is how much of the log a server had at one time.
type receipt struct {
	standby string // its Started, where that matters
	settled uint64 // likewise; see Report
	lsn     uint64
	at      time.Time
}

// receipts are in the order of the log.
type receipts []receipt

func (rs receipts) with(r receipt) receipts {
	if len(rs) > 0 && r.lsn <= rs[len(rs)-1].lsn {
		if last := &rs[len(rs)-1]; r.lsn == last.lsn && r.standby == last.standby { // it may have replayed more of that
			last.settled = max(last.settled, r.settled)
		}
		return rs
	}
	return append(rs[max(0, len(rs)-mostReceipts+1):], r)
}

// within returns the most that a standby had from the run before one that began at born, if that has recovered as much, up to lsn.
// A later receipt may include the new run's log, so the last before born counts, or else the first.
func (rs receipts) within(lsn uint64, born time.Time) (_ receipt, ok bool) {
	for i, r := range slices.Backward(rs) {
		if i == 0 || r.at.Before(born) {
			return r, r.lsn <= lsn
		}
	}
	return receipt{}, false
}

// beyond returns a place past which the standbys have had nothing from the run before one that began at born.
func (rs receipts) beyond(born time.Time) (lsn uint64) {
	for _, r := range rs {
		if lsn = r.lsn; r.at.After(born) {
			break
		}
	}
	return lsn
}

// waitedFor returns how much of the log a standby has had by the node's own flushes, if each commit has waited for that very one.
func (h *history) waitedFor(m Memory, standby Report) (lsn uint64) {
	s, slot := h.senders, m.slotOf(standby)
	if !h.awaits || slot == "" || !slices.Contains(s.awaited, slot) || len(s.awaited) > backend.Quorum(s.names) {
		return 0
	}
	for _, c := range m.Replied {
		lsn = max(lsn, c.After)
	}
	return lsn
}

// awaitStandby notes in next how much of the log it shares, once a standby has rejoined it. It fails while that is worth waiting for.
func (r *roll) awaitStandby(next *answer) error {
	u := r.u
	u.mu.Lock()
	defer u.mu.Unlock()
	h := &u.history
	had, recovered := h.received.within(next.Resumed.LSN, next.Born)
	i := slices.IndexFunc(r.answers, func(a answer) bool { return a.State == Standby && a.Started == had.standby })
	if i < 0 || next.Address != h.of.Address || !next.Born.After(u.memory.Alive) || next.seals.scans.spells(h.of.Started) {
		return nil
	}
	standby := r.answers[i].Report
	shared, follows := Heritage{had.lsn, had.settled}, standby.Replay.Applied > next.Resumed.LSN
	if !recovered { // the receipt has some of the new run's log, or the start of a record that the crash has torn, or what that has lost
		shared = Heritage{LSN: h.waitedFor(u.memory, standby)}
		if shared.LSN == 0 || shared.LSN > next.Resumed.LSN {
			return nil
		}
		follows = follows && (standby.Replay.Applied > h.received.beyond(next.Born) || standby.Replay.Applied == next.LSN)
	}
	if h.recovered.IsZero() {
		h.recovered = time.Now()
	}
	if follows {
		next.vouched = shared
	} else if h.awaits && r.orders.Named == "" && time.Since(h.recovered) < rejoinWait {
		return errRejoining
	}
	return nil
}
