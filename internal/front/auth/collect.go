package auth

import (
	"runtime"
	"runtime/metrics"
	"sync"
)

// collector runs a storm's garbage collections while its logins wait. Logins allocate so fast that a collection
// beside them would make every goroutine that allocates, a connected client's too, stop to help.
type collector struct{ mu sync.Mutex }

// collectIfDue returns once no collection is about to start.
func (c *collector) collectIfDue() {
	c.mu.Lock()
	defer c.mu.Unlock()
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(heap)
	if collectionDue(heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()) {
		runtime.GC()
	}
}

// collectionDue comes just before the runtime, which starts no sooner than 70% of the way from the live heap to its
// goal. A memory limit can leave so little room that each login would collect; that is left to the runtime.
func collectionDue(used, live, goal uint64) bool {
	return goal > live+live/4 && used > live+(goal-live)/100*65
}
