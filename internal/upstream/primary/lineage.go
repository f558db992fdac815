package primary

import (
	"slices"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A catalog row's xmin tells its versions apart, unless a server has lost the transaction and given its ID to another.
// So what the node has read of definitions serves the next primary too, if that has all that a client could have been told then.

// Lineage says of which moments that holds. It is safe for concurrent use.
type Lineage struct{ gaps atomic.Pointer[[]gap] }

// gap is a time in which the node may have seen commits that are lost.
type gap struct{ from, until Moment }

const mostGaps = 16

// Has reports whether the primary has all that the node saw at a moment, which may be zero for an unknown one.
func (l *Lineage) Has(m Moment) bool {
	gaps := l.gaps.Load()
	return m != 0 && (gaps == nil || !slices.ContainsFunc(*gaps, func(g gap) bool { return g.from <= m && m < g.until }))
}

// lose must come before a backend of the next run is admitted. Calls must not overlap.
func (l *Lineage) lose(from, until Moment) {
	var gaps []gap
	if old := l.gaps.Load(); old != nil {
		gaps = *old
	}
	if len(gaps) == mostGaps {
		gaps, from = nil, always
	}
	l.gaps.Store(new(append(slices.Clip(gaps), gap{from, until})))
}

// Lineage returns the upstream's.
func (u *Upstream) Lineage() *Lineage { return &u.history.lineage }

// ReadIn returns the moment for what has just been read in a run of the server, or zero if that has ended.
func (u *Upstream) ReadIn(run backend.Bookmark) Moment {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.IsOvertaken(run) {
		return 0
	}
	return u.Now()
}
