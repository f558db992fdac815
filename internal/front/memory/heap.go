package memory

import (
	"log/slog"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// mostBallast makes the collections of a node with few clients about six times rarer, for as much more garbage.
	mostBallast = 16 << 20
	// The collector counts a ballast, and as much garbage again, towards the limit: a sixteenth of it together.
	limitPerBallast = 32
)

// FitCgroup has the garbage collector keep the process below its cgroup's
// limit, unless GOMEMLIMIT is set. Call it before New and Ballast.
func FitCgroup(log *slog.Logger) {
	if _, err := memlimit.Set(); err != nil {
		log.Debug("no memory limit was found", "error", err)
	}
}

// Ballast returns a floor for the heap, which the caller must keep. The collector lets garbage grow to the size of
// what is live, so a small heap is collected dozens of times a second. The ballast's own pages are never touched.
func Ballast() []byte {
	return make([]byte, min(mostBallast, debug.SetMemoryLimit(-1)/limitPerBallast))
}
