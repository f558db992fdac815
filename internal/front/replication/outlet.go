package replication

import (
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
)

// outlet writes to a client. One that stops reading must not keep its place, or hold up a pause, after its WAL sender has ended.
type outlet struct {
	client *auth.Client
	stall  time.Duration // the longest that one write may take

	mu      sync.Mutex
	closing bool
}

func (o *outlet) Write(p []byte) (int, error) {
	o.limit(o.stall, false)
	return o.client.Conn.Write(p)
}

// closeSoon leaves time for last words. Any goroutine may call it.
func (o *outlet) closeSoon() { o.limit(time.Second, true) }

func (o *outlet) limit(d time.Duration, closing bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.closing {
		o.closing = closing
		o.client.Raw.SetWriteDeadline(time.Now().Add(d))
	}
}
