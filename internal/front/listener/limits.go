package listener

import (
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
)

const (
	// spareSockets may be open beyond max-clients, so that a full node can
	// still take cancel requests and console logins, and tell a client in the
	// protocol's own way why it is refused.
	spareSockets = 256
	// otherFiles covers HTTP connections, forwarded cancels and the files that
	// a reload reads.
	otherFiles = 384
)

// ClientsThatFit returns how many clients the limit on open files allows beside
// the given number of backends. The Go runtime has already raised that limit
// as far as the process may.
func ClientsThatFit(backends int) (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	// Cancelling a backend's statement takes a second socket.
	fit := int(min(limit.Cur, math.MaxInt32)) - 2*backends - spareSockets - otherFiles
	if fit < 1 {
		return 0, fmt.Errorf("the limit of %d open files leaves none for clients beside %d backends: raise it with ulimit -n or LimitNOFILE, or lower max-backends", limit.Cur, backends)
	}
	return fit, nil
}

// quota counts the holders of something, up to a limit that may change.
type quota struct {
	limit, used atomic.Int64
	elsewhere   atomic.Int64 // used in the node's other processes
}

func (q *quota) take() bool {
	for {
		used := q.used.Load()
		if used+q.elsewhere.Load() >= q.limit.Load() {
			return false
		}
		if q.used.CompareAndSwap(used, used+1) {
			return true
		}
	}
}

func (q *quota) give() { q.used.Add(-1) }
