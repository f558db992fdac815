package merging

import (
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Clients raise a rate and then look it up, both merged, while others do the same through the node and directly.
func TestRacingLookupsSeeAllThatWasCommittedBeforeThem(t *testing.T) {
	const schema = "CREATE TABLE rates (k int PRIMARY KEY, rate int); INSERT INTO rates VALUES (0, 0), (1, 0); CREATE TABLE t (n int CHECK (n >= 0), rate int)"
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		raise := func(n int) harness.Step {
			return harness.Extended("UPDATE rates SET rate = rate + 1 WHERE k = $1 RETURNING rate", n%2)
		}
		lookUp := func(n int) harness.Step {
			return harness.Extended("INSERT INTO t SELECT $1, rate FROM rates WHERE k = $2 RETURNING rate", ifBad(n, -1, n), n%2)
		}
		c := s.crowd(s.proxied(), 16)
		c.warm(raise)
		c.warm(lookUp)
		before := s.metrics()
		var running sync.WaitGroup
		const rounds = 12
		for i, client := range slices.Concat(c.clients, s.crowd(s.direct, 2).clients) {
			rate := func(step harness.Step) int {
				rows := append(client.Do(step).Rows(), "-1")
				n, _ := strconv.Atoi(rows[0])
				return n
			}
			running.Go(func() {
				low := rate(raise(i))
				for round := range rounds {
					n := i + 18*round
					seen, high := rate(lookUp(n)), rate(raise(n))
					if low < 0 || isBad(n) != (seen < 0) || seen >= 0 && seen < low || seen >= high {
						t.Errorf("row %d saw %d, between its client's own %d and %d", n, seen, low, high)
					}
					low = high
				}
			})
		}
		running.Wait()
		if s.metrics().Since(before).Inserts("passed") > 0 {
			t.Error("some statements passed through")
		}
	}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
}
