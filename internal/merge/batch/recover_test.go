package batch

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Whatever the server says, each row gets one verdict, none is sent again unless it has certainly rolled back, and recovery ends.
func TestRecoveryPlacesEachRowOnceAndEnds(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows := random.Perm(1 + random.IntN(150))
		var placed []int
		for groups, flushes := []Group[int]{{Rows: slices.Clone(rows)}}, 0; len(groups) > 0; flushes++ {
			g := groups[0]
			o := randomOutcome(random, g)
			r := Recover(g, o)
			if again := len(r.Again) + len(r.Later) + len(r.Changed) + len(r.Alone) + len(r.Blocked) + len(r.Passed); o.End != RolledBack && again > 0 {
				t.Fatalf("seed %d: rows may run again after %+v", seed, o)
			}
			if len(r.Done) > 0 && o.End != Committed || flushes > 20*len(rows) {
				t.Fatalf("seed %d: %d rows are done after %+v, in flush %d", seed, len(r.Done), o, flushes)
			}
			placed = slices.Concat(placed, r.Done, r.Uncertain, r.Later, r.Changed, r.Alone, r.Blocked, r.Passed)
			groups = append(groups[1:], r.Again...)
		}
		if !slices.Equal(slices.Sorted(slices.Values(placed)), slices.Sorted(slices.Values(rows))) {
			t.Fatalf("seed %d: %d verdicts for %d rows", seed, len(placed), len(rows))
		}
	}
}

func randomOutcome(random *rand.Rand, g Group[int]) Outcome {
	if random.IntN(20) == 0 {
		return Outcome{End: []End{Committed, Uncertain}[random.IntN(2)]}
	}
	causes := []Cause{NoFault, TooLong, Unwritable, TableLocked, TableChanged, BlockedRow, BadRow, BadRow, BadRow, BadRow, BadRow, BadRow}
	f := Failure{Cause: causes[random.IntN(len(causes))], First: random.IntN(len(g.Rows)), Remedied: random.IntN(3) == 0, InGuard: random.IntN(9) == 0}
	if f.Named = f.Cause >= BadRow && f.Cause <= BlockedRow && random.IntN(2) == 0; f.Named {
		f.End = f.First + 1
	} else {
		f.End = f.First + 1 + random.IntN(len(g.Rows)-f.First)
	}
	return Outcome{End: RolledBack, Failure: f}
}

func TestRoundsHoldNoKeyTwice(t *testing.T) {
	rows := []int{1, 1, 1, 2, 3, 3}
	if Rounds(rows, func(a, b int) bool { return a == b }); !slices.Equal(rows, []int{1, 2, 3, 1, 3, 1}) {
		t.Errorf("got %v", rows)
	}
}

func TestCrowdingFollowsWhatFlushesWaitFor(t *testing.T) {
	factorAfter := func(c *Crowding, w Waits) float64 {
		for range 25 { // five seconds
			c.Observe(w)
		}
		return c.Factor()
	}
	var c Crowding
	if got := factorAfter(&c, Waits{Running: 7, Contending: 30}); got < 4 {
		t.Errorf("a fight over pages gives %.2f", got)
	}
	if got := factorAfter(&c, Waits{Running: 2}); got > 1.3 {
		t.Errorf("after it has passed: %.2f", got)
	}
	if got := factorAfter(&c, Waits{Running: 2, Reading: 20}); got > 0.5 {
		t.Errorf("waits for the disk give %.2f", got)
	}
}
