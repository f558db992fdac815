package merge

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// shape is a flush.Shape as one scope uses it.
type shape struct {
	*flush.Shape
	table *table
	stats *shapeStats

	credit      atomic.Int64 // see spend
	rest        instant      // how long its rows last passed through
	restingTill instant
	leastRow    instant      // of the server's times for one; see chargeForTime
	refusals    atomic.Int64 // of its suspects, since one was last stored

	// looseKeys says that two of its upserts have had keys that were equal without looking alike, as under lower().
	// Its flushes then lock their keys in no common order, and one statement cannot be kept from meeting a key twice.
	looseKeys   atomic.Bool
	carefulTill instant     // until then, each of its rows is a statement of its own
	inTurnTill  instant     // until then, its flushes take turns, on all nodes together
	noTurnTill  instant     // but not before then, since one has waited for its turn in vain
	missedTurn  atomic.Bool // see staysInLine

	unitTurnsTill instant // inTurnTill for the units that begin with it

	solo batch.Trial // if its rows are
}

// Merging must never leave a load slower than passing it through, whatever the reason. So a shape keeps an account: each row
// that it takes earns one, and each that ends up alone costs two. When the account is spent, its rows pass through for a while.
const (
	firstCredit, nextCredit, maxCredit = 1000, 100, 8000
	aloneCost                          = 2
	minRest, maxRest                   = 500 * time.Millisecond, 3 * time.Second
)

// count notes rows that a flight has taken.
func (s *shape) count(rows int, now time.Duration) {
	s.table.count(rows, now)
	if s.credit.Load() < maxCredit {
		s.credit.Add(int64(rows))
	}
}

func (s *shape) spend(cost int64, now time.Duration) {
	// Rows that pass through could wait for a lock on all of the sessions' backends, and blocked ones only on their share.
	if s.isResting(now) || s.table.isBlocked(now) || s.credit.Add(-cost) >= -firstCredit {
		return
	}
	rest := minRest
	if now < s.restingTill.load()+maxRest {
		rest = min(max(2*s.rest.load(), minRest), maxRest)
	}
	s.credit.Store(nextCredit - firstCredit)
	s.rest.store(rest)
	s.restingTill.store(now + rest)
}

// slowRowsAFlush rows, each of which takes longer than running it alone would, make a slow flush.
const slowRowsAFlush = 25

// chargeForTime makes shapes pay for functions, or statements of their own, that keep each other waiting for longer than a commit would.
//
// Waits for a lock or a core only add time, and rows that pass through make those longer. So a shape that has ever been quick does not pay.
func (f *flight) chargeForTime(rows []*row, result *flush.Result, now time.Duration) {
	var slow []*row
	for _, r := range rows {
		// A statement by key takes long only while it waits.
		if r.shape.Plan.Code != nil || r.shape.Plan.OwnOnly && !r.shape.locksRows() {
			slow = append(slow, r)
		}
	}
	slowRow := f.engine.config.Limits.SlowFlush / slowRowsAFlush
	each := max(1, result.Running/time.Duration(max(1, len(slow))))
	slow = slices.DeleteFunc(slow, func(r *row) bool {
		least := min(each, cmp.Or(r.shape.leastRow.load(), each))
		r.shape.leastRow.store(least)
		return least <= slowRow || r.shape.locksRows() && least <= f.engine.commits.usual()
	})
	if result.Running <= slowRow*time.Duration(len(rows)) {
		return
	}
	keys := map[uint64]bool{}
	for i, r := range slow {
		keys[cmp.Or(r.ownLockKey(), uint64(i))] = true
	}
	for _, r := range slow {
		if !r.shape.locksRows() || 2*len(keys) > len(slow)+1 { // or alone they could not run side by side either
			r.shape.spend(1+int64(result.Running/slowRow)/int64(max(len(slow), result.Rows[flush.Own])), now)
		}
	}
}

// locksRows reports whether its rows may keep each other waiting until their commits.
func (s *shape) locksRows() bool {
	return s.Plan.Conflict == plan.DoUpdate || s.Plan.Code != nil && s.Plan.Code.Turn != 0
}

// takesTurns reports whether its flushes should, on all nodes together.
func (s *shape) takesTurns(now time.Duration) bool {
	code := s.Plan.Code
	return (now < s.inTurnTill.load() || code != nil && code.Turn != 0) && now >= s.noTurnTill.load()
}

func (s *shape) isResting(now time.Duration) bool { return now < s.restingTill.load() }
