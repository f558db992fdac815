package memory

import (
	"runtime"
	"runtime/debug"
	"time"
)

// A node allocates so little for a row that minutes pass between collections, and Go frees a peak's memory only over
// several of them. So the node collects when its load has ebbed.
const (
	leastEbb  = 32 << 20 // bytes; less is not worth two collections
	ebbChecks = 3        // one a second; a lull is shorter
)

// What a client costs, roughly, while it is connected and in addition while it has a request under way.
const (
	ClientBytes  = 12 << 10
	RequestBytes = 16 << 10
)

// tide follows an estimate of the memory that the load needs.
type tide struct{ peak, low int }

// ebbed reports whether that has stayed well below its peak, and then forgets the peak.
func (t *tide) ebbed(need int) bool {
	t.peak = max(t.peak, need)
	if t.low++; t.peak-need < max(leastEbb, t.peak/3) {
		t.low = 0
	}
	if t.low < ebbChecks {
		return false
	}
	*t = tide{peak: need}
	return true
}

// ReturnAfterPeaks gives memory back to the system whenever need has ebbed, until over is closed.
func ReturnAfterPeaks(over <-chan struct{}, need func() int) {
	var t tide
	for tick := time.Tick(time.Second); ; {
		select {
		case <-over:
			return
		case <-tick:
		}
		if t.ebbed(need()) {
			runtime.GC() // a sync.Pool lets go only at the second
			debug.FreeOSMemory()
		}
	}
}
