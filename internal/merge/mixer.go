package merge

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/wire"
)

const (
	// mixedRows share a commit thinly enough. Each may wait lockWait, which must not add up to a deadlock_timeout.
	mixedRows = 32
	// Checking a table with more partitions than this would cost more than a commit.
	mixedMembers = 8
)

// mixer is the line of one scope's rare forms. Whatever their tables, their rows share a commit; see flush.Mixed.
type mixer struct {
	line
	watch       *flush.Watch
	family      atomic.Pointer[family]
	hurriedTill instant // see hurryLasts
}

// mixes reports whether the rows of a planned template can go in mixed batches.
// With one snapshot for the whole transaction, their check would miss DDL.
func (t *template) mixes() bool {
	return t.shape != nil && !t.plan.Table.OneSnapshot && len(t.plan.Table.Members) <= mixedMembers
}

// mixers holds a bounded number of mixers. Those that it drops keep working for the clients that hold them.
type mixers struct {
	mu      sync.Mutex
	byScope map[unique.Handle[scope]]*mixer
	watches map[string]*flush.Watch // by database
}

func (e *Engine) mixerFor(s unique.Handle[scope]) *mixer {
	all := &e.mixers
	all.mu.Lock()
	defer all.mu.Unlock()
	if m := all.byScope[s]; m != nil {
		return m
	}
	if all.byScope == nil || len(all.byScope) >= e.config.MaxForms {
		all.byScope, all.watches = map[unique.Handle[scope]]*mixer{}, map[string]*flush.Watch{}
	}
	database := s.Value().login.Database
	if all.watches[database] == nil {
		all.watches[database] = new(flush.Watch)
	}
	m, policy := &mixer{watch: all.watches[database]}, e.policy()
	policy.MaxRows, policy.EnoughRows, policy.BesideRows = mixedRows, mixedRows/2, 2*mixedRows
	m.init(e, s.Value(), m, policy)
	all.byScope[s] = m
	return m
}

func (m *mixer) depart(f *flight, now time.Duration) {
	f.hurried = now < m.hurriedTill.load()
}

func (m *mixer) send(f *flight, rows []*row) {
	e, began := m.engine, m.engine.now()
	outcome := f.lease.FlushMixed(f.mix(rows, m.watch))
	m.countFlush(outcome, rows, e.now()-began)
	switch outcome := outcome.(type) {
	case flush.Committed:
		f.answerCommitted(rows)
	case flush.RolledBack:
		m.recoverFrom(f, rows, outcome)
	case flush.Uncertain:
		e.log.Warn("a mixed flush has an uncertain outcome", "user", m.scope.login.User, "rows", len(rows), "error", outcome.Err)
		f.answer(rows, Uncertain)
	}
}

// mix returns the batch for rows. It sorts them, so that batches take their locks in the same order.
func (f *flight) mix(rows []*row, watch *flush.Watch) *flush.Mixed {
	slices.SortStableFunc(rows, func(a, b *row) int {
		if p := a.shape.plan; a.shape == b.shape && p.Keyed && !a.parseOnly && !b.parseOnly {
			return compareKeys(a, b, p.Key)
		}
		return cmp.Compare(a.shape.plan.Table.OID, b.shape.plan.Table.OID)
	})
	f.mixed = flush.Mixed{Items: f.mixed.Items[:0], Watch: watch}
	if f.hurried {
		f.mixed.LockWait = hurriedLockWait
	}
	for _, r := range rows {
		f.mixed.Items = append(f.mixed.Items, flush.Item{Form: r.shape.own, Row: &r.Row, Params: r.params, Formats: r.formats, ParseOnly: r.parseOnly})
	}
	return &f.mixed
}

// recoverFrom decides what becomes of rows whose flush certainly rolled back.
func (m *mixer) recoverFrom(f *flight, rows []*row, failed flush.RolledBack) {
	suspects, now := rows, m.engine.now()
	if failed.Cause == batch.BlockedRow || failed.Cause == batch.BadRow && failed.Suspect != batch.NoSuspect {
		suspects = rows[failed.Suspect:][:1]
		suspects[0].shape.stats.rolledBack.Add(1)
	}
	switch e, _ := errors.AsType[*wire.Error](failed.Err); {
	case errors.Is(failed.Err, flush.ErrLocked):
		// Its rows leave this line, and wait for a new study, which cannot end before the lock does.
		suspects[0].shape.table.stale.Store(true)
		f.groups = append(f.groups, rows)
		return
	case failed.Cause == batch.BlockedRow && e.Where != "": // not the wait to extend the table
		f.hurried = true
		m.hurriedTill.store(now + hurryLasts)
	case flush.MayBeStale(failed.Err) && m.findStale(f, suspects):
		f.groups = append(f.groups, rows) // less those that drop out
		return
	}
	f.isolate(rows, failed.Failure)
}

// findStale checks the tables of rows one by one, and reports whether any has changed.
func (m *mixer) findStale(f *flight, rows []*row) (found bool) {
	for i, r := range rows {
		if t := r.shape.table; !f.lease.Lost() && (i == 0 || t != rows[i-1].shape.table) && errors.Is(f.lease.Holds(t.Table), flush.ErrStale) {
			m.family.Store(nil) // what has changed may be the way in which this role finds its tables
			t.stale.Store(true)
			found = true
		}
	}
	return found
}

// countFlush counts a flush once for each shape that has a row in it.
func (m *mixer) countFlush(outcome flush.Outcome, rows []*row, took time.Duration) {
	_, committed := outcome.(flush.Committed)
	var last *shape
	n := 0
	for _, r := range rows {
		if r.parseOnly {
			continue
		}
		n++
		r.shape.stats.flushTime.Add(int64(took))
		if committed {
			r.shape.stats.rows.Add(1)
		}
		if committed && r.shape != last {
			r.shape.stats.flushes.Add(1)
		}
		last = r.shape
	}
	if n > 0 {
		m.engine.metrics.countFlush(outcome, n, took)
	}
}
