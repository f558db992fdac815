package merge

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

// A rollback shows one blocked row. Where keys are shared, its flush must first outwait other flushes, so a crowd behind one
// transaction's many locks would take very long to find. But once that transaction is known, a short wait for it shows as much.

// minCrowd is how many such rows a flight finds before it gives up the rest. Fewer cost its free rows less than the retries would.
const minCrowd = 32

// holders has the transactions that a flight has waited for in vain.
type holders struct {
	lockers []uint64
	rows    int  // that have met one of those after another had
	repeats bool // the last blocked one has
}

// explain takes what a row has waited for, and reports whether that shows it to be blocked.
func (all *holders) explain(h flush.Holder, briefly bool) (blocked bool) {
	if all.repeats = slices.Contains(all.lockers, h.Lockers); all.repeats {
		all.rows++
	} else if !briefly && h.Lockers != 0 {
		all.lockers = append(all.lockers, h.Lockers)
	}
	return all.repeats || !briefly
}

// outwaitsFlushes reports whether a flush of some rows does so even when it is hurried.
func (f *flight) outwaitsFlushes(rows []*row, now time.Duration) bool {
	return f.overlaps || f.queue.key.part == retries && slices.ContainsFunc(f.withUnits(rows), func(r *row) bool { return r.shape.table.isHot(now) })
}

// setAsideCrowd sends the rest of a flight that has one to the retries, if all later rows of its queue would have to stand by.
func (f *flight) setAsideCrowd() {
	if !f.serial || f.holders.rows < minCrowd || f.queue.key.part == retries || f.queue.key.part == inLine {
		return
	}
	for _, group := range slices.Backward(f.groups) {
		for _, r := range group.Rows {
			r.likelyBlocked, r.released = true, false
		}
		f.putBack(group.Rows, atOnce)
	}
	clear(f.groups)
	f.groups = f.groups[:0]
}
