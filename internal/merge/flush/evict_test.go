package flush

import (
	"math/rand/v2"
	"testing"
)

// However much a lease uses, none of it is evicted before the lease ends. The next one brings the backend within its bound.
func TestALeaseKeepsWhatItUses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	all := make([]Statement, 2*maxWeight)
	for i := range all {
		all[i].light = i%2 == 0
	}
	b := &Backend{prepared: map[*Statement]*prepared{}}
	b.program.backend = b
	for lease := range 20 {
		b.leasedAt = b.clock
		if b.program.begin(); b.weight >= maxWeight {
			t.Fatalf("lease %d begins with a weight of %d", lease, b.weight)
		}
		used := map[*Statement]*prepared{}
		for range 4 {
			for range random.IntN(maxWeight / 4) {
				s := &all[random.IntN(len(all))]
				b.program.prepare(s, step{})
				used[s] = b.prepared[s]
			}
			b.program.begin()
			for s, there := range used {
				if b.prepared[s] != there {
					t.Fatalf("lease %d has lost one of its %d statements", lease, len(used))
				}
			}
		}
	}
}
