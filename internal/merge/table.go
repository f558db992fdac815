package merge

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

// table is one version of a table, as one scope sees it.
type table struct {
	*flush.Table
	traffic
	upkeep
	lent         bool        // its facts were read for another role
	weight       int         // see weight.go; a lent one has none
	padding      *padding    // nor has it this
	stale        atomic.Bool // there is a newer version; this is final
	staleAt      instant
	nearEndTill  instant
	lockedTill   instant // a check has lately waited for it in vain
	soloFullTill instant // see soloPatience

	lastRow instant // while it SpoilsPlans
	rowGap  instant // between its rows then, on average

	gathering instant // for how long the rows of its last flush did

	// Guarded by checks.mu:
	nextCheck, loneCheck *check
	lastCheck            time.Duration // when it began
}

// nearEndLasts is how long rows run alone before a flush looks at their sequences again.
const nearEndLasts = time.Second

func (t *table) nearEnd(now time.Duration) bool { return now < t.nearEndTill.load() }

// With so short a gap between a table's rows, they share flushes.
const companyGap = 4 * time.Millisecond

// isTooSeldom takes a row, and reports whether it would spoil a backend's plans without company to pay for that.
func (t *table) isTooSeldom(now time.Duration) bool {
	if !t.SpoilsPlans(now) {
		return false
	}
	gap := (3*t.rowGap.load() + min(max(0, now-t.lastRow.load()), 16*companyGap)) / 4
	t.lastRow.store(now)
	t.rowGap.store(gap)
	return gap > companyGap
}

// record notes why a check has failed.
func (t *table) record(err error, now time.Duration) {
	switch {
	case errors.Is(err, flush.ErrStale):
		t.staleAt.store(now)
		if t.stale.Store(true); !t.lent {
			t.Retire()
		}
	case errors.Is(err, flush.ErrUnplaced): // only the rows that are in flight run alone
		t.nearEndTill.store(now)
	case errors.Is(err, flush.ErrNearEnd):
		t.nearEndTill.store(now + nearEndLasts)
	}
}
