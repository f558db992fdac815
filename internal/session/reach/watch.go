package reach

import (
	"maps"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/session/classify"
)

// Watch tells, for one backend, which definitions it may be acting on that have not been verified.
//
// A backend caches definitions, and cannot act on a new one without reading the catalog. It counts those
// reads for the statistics, so while the counts stay at zero, whatever has been verified still holds.
// The server zeroes the counts when it reports them, which it does no sooner than a second after its last
// report. So arming makes it report now, and then reads a catalog that nothing else does: while that one's
// count is not zero, the others can be believed.
type Watch struct {
	armed   time.Time // zero if the counts are of no use
	covered refs      // verified since the backend last read a definition that may be new
	loaded  time.Time // when it last read one that could leave state
	primed  bool      // the backend has the cache entries by which Signs notices DDL
	behind  bool      // Signs has noticed some since covered was last emptied
}

// QuietSQL returns a row if the backend has read no definition since it was armed.
const QuietSQL = `SELECT WHERE pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_ts_template'::pg_catalog.regclass) > 0
AND pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_class'::pg_catalog.regclass)
  + pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_proc'::pg_catalog.regclass)
  + pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_type'::pg_catalog.regclass)
  + pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_constraint'::pg_catalog.regclass)
  + pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_operator'::pg_catalog.regclass)
  + pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_cast'::pg_catalog.regclass)
  + pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_event_trigger'::pg_catalog.regclass) = 0`

const (
	armedFor   = 500 * time.Millisecond // leaves a transaction as long again, before the server may report
	maxCovered = 1 << 14
)

// Arm returns the queries to run before the backend's next transaction, each by itself. They return no
// rows, and mostly there are none.
func (w *Watch) Arm() []string {
	if time.Since(w.armed) < armedFor {
		return nil
	}
	w.armed = time.Now()
	flush := backend.Undeferred + "; SELECT WHERE pg_catalog.pg_stat_force_next_flush() IS NULL"
	if !w.primed {
		flush, w.primed = flush+"; "+primingSQL, true
	}
	return []string{
		flush,
		backend.Undeferred + "; SELECT FROM pg_catalog.pg_ts_template WHERE tmpllexize IS NOT DISTINCT FROM 0",
	}
}

// Covers reports whether f needs no verifying, provided that QuietSQL returns its row after f has run.
func (w *Watch) Covers(f *classify.Footprint) bool {
	for ref := range exercised(f) {
		if !w.covered[ref] {
			return false
		}
	}
	return true
}

// Trip forgets what has been verified. It or Examine must follow any client's statement that QuietSQL has not cleared.
func (w *Watch) Trip() {
	w.armed, w.behind = time.Time{}, false
	clear(w.covered)
}

func (w *Watch) cover(verified refs) {
	if w.covered == nil || len(w.covered) > maxCovered {
		w.covered = refs{}
	}
	maps.Copy(w.covered, verified)
}
