package convoy

import (
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// crowd counts a lane's reads that are under way, in convoys or passing through. On a busy node most clients wait to be read or answered,
// and the count swings widely. So a level lasts for a while.
type crowd struct {
	count               atomic.Int32
	crowdedAt, packedAt atomic.Int64 // the plain.Moment at which it last reached convoy-from, and packed
}

const (
	packed    = 32 // from which a client is cheaper in the dock
	levelLife = plain.Moment(50 * time.Millisecond)
)

func (c *crowd) enter(from int, now plain.Moment) {
	note := func(at *atomic.Int64) {
		if now-plain.Moment(at.Load()) > levelLife/16 { // all cores read it
			at.Store(int64(now))
		}
	}
	n := int(c.count.Add(1))
	if n >= from {
		note(&c.crowdedAt)
	}
	if n >= packed {
		note(&c.packedAt)
	}
}

func (c *crowd) leave() { c.count.Add(-1) }

func (c *crowd) isCrowded(now plain.Moment) bool {
	return now-plain.Moment(c.crowdedAt.Load()) < levelLife
}

func (c *crowd) isPacked(now plain.Moment) bool {
	return now-plain.Moment(c.packedAt.Load()) < levelLife
}
