package batch

import (
	"math"
	"time"
)

// Quota is a node's part of a bound on the flushes that the server works on at once.
//
// Flushes beyond the server's cores fight over pages, which makes each slower, so that still more of them meet. Larger batches
// do not end that while there is a backlog. So all nodes work out one bound from the wait events, which they all see alike, and each
// keeps to its part. No node holds anything that another needs, so one that stops holds up no other.
type Quota struct {
	useful   float64 // the mean number of flushes that were not contending
	flushes  float64
	exceeded bool
}

const (
	// So many flushes may contend beyond fairContention, since a few always meet by chance.
	chanceContention = 4
	// While the server has room, a quota doubles in this time. It ends at ampleQuota times the node's part of the bound, or of one flush.
	quotaDoubling = 500 * time.Millisecond
	ampleQuota    = 2
)

// Observe takes a sample, the node's part of the load, and the time since the last sample. It returns Flushes.
func (q *Quota) Observe(w Waits, part float64, passed time.Duration) float64 {
	q.useful = max(w.useful(), q.useful+(w.useful()-q.useful)*sampleWeight)
	fair := fairContention*q.useful + chanceContention
	own := part * (q.useful + fair)
	if q.exceeded = w.Contending > fair; q.exceeded {
		q.flushes = own
	} else if q.flushes *= math.Exp2(min(16, float64(passed)/float64(quotaDoubling))); q.flushes > ampleQuota*max(1, own) {
		q.flushes = 0
	}
	return q.flushes
}

// Flushes returns the quota, which may be a fraction of one flush. It is zero if there is none.
func (q *Quota) Flushes() float64 { return q.flushes }

// Exceeded reports whether the last sample was beyond the bound.
func (q *Quota) Exceeded() bool { return q.exceeded }

func (w Waits) useful() float64 { return w.Running + w.Reading + w.Waiting }

// All returns how many flushes the server is working on.
func (w Waits) All() float64 { return w.useful() + w.Contending }
