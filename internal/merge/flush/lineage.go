package flush

import (
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// A table's plans outlive a restart or a failover if the next server has all that their studies saw; see journal/replanning.md.

// Recoveries differs on a backend that has logged in after a crash, a restart or a failover.
func (b *Backend) Recoveries() uint64 { return b.conn.Generation<<32 | b.conn.Recoveries() }

// Run returns a bookmark that only tells which run of the server b is of.
func (b *Backend) Run() backend.Bookmark { return b.conn.Bookmark("", "") }

// mayCompare reports whether t's version means on b's server what it meant where it was read.
func (b *Backend) mayCompare(t *Table) bool {
	return t.facts.Recoveries == b.Recoveries() || b.Lineage != nil && b.Lineage.Has(primary.Moment(t.studied.Load()))
}

// NoteStudy takes the moment at which the study of a plan on t has ended. It reports whether that plan may be used.
func (t *Table) NoteStudy(at primary.Moment, lineage *primary.Lineage) bool {
	for {
		last := primary.Moment(t.studied.Load())
		if last != 0 && !lineage.Has(last) || t.studied.CompareAndSwap(uint64(last), uint64(max(last, at))) {
			return lineage.Has(at)
		}
	}
}
