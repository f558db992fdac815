package pool

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestLongQueueSparesPlansAndLeavesNoRequestBehind(t *testing.T) {
	const requests = 10_000
	for _, every := range []int{2, 5, 200} {
		random, q, slots := rand.New(rand.NewPCG(1, 0)), new(queue), make([]slot, 4)
		changes := 0
		for n := range requests {
			q.requests.insert(&request{queue: q, arrived: start.Add(time.Duration(n)), dropsPlans: random.IntN(every) == 0})
			if q.requests.Len() <= 2*longQueue {
				continue
			}
			s := &slots[random.IntN(len(slots))]
			r := q.nextFor(s)
			changes, s.dropsPlans = changes+one(s.dropsPlans != r.dropsPlans), r.dropsPlans
			q.requests.remove(r)
			if late := n - int(q.head().arrived.Sub(start)) - 2*longQueue; late > mostOvertaken {
				t.Fatalf("a request is %d places late", late)
			}
		}
		if changes > requests/20 {
			t.Errorf("with a function in one request of %d, backends changed sides %d times", every, changes)
		}
	}
}
