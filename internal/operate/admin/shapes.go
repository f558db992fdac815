package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge"
)

// sampleEvery makes "recent" in SHOW SHAPES the last 5 to 10 seconds.
const sampleEvery = 5 * time.Second

// shapeKey is what the console can tell of a shape. Shapes that differ only in
// their clients' settings or parameter types share a row.
type shapeKey struct{ database, user, table, statement, reason string }

type tally struct {
	rows, flushes, rolledBack, replayed, passed int64
	parked, flushing                            time.Duration
}

func (t tally) inserts() int64 { return t.rows + t.replayed + t.passed }

func (t tally) plus(sign int64, u tally) tally {
	return tally{
		t.rows + sign*u.rows, t.flushes + sign*u.flushes, t.rolledBack + sign*u.rolledBack,
		t.replayed + sign*u.replayed, t.passed + sign*u.passed,
		t.parked + time.Duration(sign)*u.parked, t.flushing + time.Duration(sign)*u.flushing,
	}
}

// millisEach spreads a sum of times over the rows that were parked.
func (t tally) millisEach(sum time.Duration) float64 {
	return sum.Seconds() * 1000 / float64(max(t.rows+t.replayed, 1))
}

func tallies(shapes []merge.ShapeInfo) map[shapeKey]tally {
	sums := make(map[shapeKey]tally, len(shapes))
	for _, s := range shapes {
		key := shapeKey{s.Database, s.User, s.Table, s.Statement, s.Reason}
		sums[key] = sums[key].plus(1, tally{s.Rows, s.Flushes, s.RolledBack, s.Replayed, s.Passed, s.ParkedTime, s.FlushTime})
	}
	return sums
}

type sample struct {
	at      time.Time
	tallies map[shapeKey]tally
}

// history keeps two samples of the engine's counters, to turn them into rates.
type history struct {
	mu           sync.Mutex
	older, newer sample
}

func (a *Admin) sampleShapes(ctx context.Context) {
	ticks := time.Tick(sampleEvery)
	for {
		select {
		case now := <-ticks:
			for _, u := range a.upstreams {
				_ = a.place.Run(func() { u.history.record(now, u.Merging.Shapes()) }) // the next sample may succeed
			}
		case <-ctx.Done():
			return
		}
	}
}

func (h *history) record(now time.Time, shapes []merge.ShapeInfo) {
	latest := sample{now, tallies(shapes)}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.older, h.newer = h.newer, latest
	if h.older.at.IsZero() {
		h.older = latest
	}
}

type shapeRow struct {
	shapeKey
	total  tally
	recent tally // the same as total if the shape has been idle
	rate   float64
}

// rows lists the shapes, the busiest first.
func (h *history) rows(now time.Time, shapes []merge.ShapeInfo) []shapeRow {
	h.mu.Lock()
	older := h.older
	h.mu.Unlock()

	var rows []shapeRow
	for key, total := range tallies(shapes) {
		recent := total.plus(-1, older.tallies[key])
		if min(recent.rows, recent.replayed, recent.passed) < 0 { // evicted, and counted afresh
			recent = total
		}
		rate := float64(recent.inserts()) / now.Sub(older.at).Seconds()
		if recent.inserts() == 0 {
			recent = total
		}
		rows = append(rows, shapeRow{key, total, recent, rate})
	}
	slices.SortFunc(rows, func(a, b shapeRow) int {
		return cmp.Or(cmp.Compare(b.rate, a.rate), cmp.Compare(b.total.inserts(), a.total.inserts()), cmp.Compare(a.table, b.table))
	})
	return rows
}

func (u *upstream) showShapes(context.Context) table {
	type row = shapeRow
	return tabulate(u.history.rows(time.Now(), u.Merging.Shapes()),
		text("database", func(r row) string { return r.database }),
		text("user", func(r row) string { return r.user }),
		text("table", func(r row) string { return r.table }),
		boolean("merged", func(r row) bool { return r.reason == "" }),
		count("inserts", func(r row) int64 { return r.total.inserts() }),
		decimal("per_second", 1, func(r row) float64 { return r.rate }),
		decimal("batch", 1, func(r row) float64 { return float64(r.recent.rows) / float64(max(r.recent.flushes, 1)) }),
		decimal("parked_ms", 2, func(r row) float64 { return r.recent.millisEach(r.recent.parked) }),
		decimal("flush_ms", 2, func(r row) float64 { return r.recent.millisEach(r.recent.flushing) }),
		count("replayed", func(r row) int64 { return r.total.replayed }),
		count("rolled_back", func(r row) int64 { return r.total.rolledBack }),
		text("reason", func(r row) string { return r.reason }),
		text("statement", func(r row) string { return r.statement }),
	)
}
