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
	useful   float64       // the mean number of flushes that were not contending
	crowded  time.Duration // for how long the server has lately been beyond the bound
	flushes  float64
	lasting  bool // crowded has reached lastingCrowd, and not yet faded
	exceeded bool
}

const (
	// So many flushes may contend beyond fairContention, since a few always meet by chance.
	chanceContention = 4
	// While the server has room, a quota doubles in this time. It ends at ampleQuota times the node's part of the bound, or of one flush.
	quotaDoubling = 500 * time.Millisecond
	ampleQuota    = 2
	// A brief crowd, as after an ANALYZE, passes sooner without a quota. So one must have lasted for lastingCrowd.
	// Time without one takes away a crowdFading part of itself.
	longestSample, lastingCrowd, longestCrowd = time.Second / 4, time.Second, 3 * time.Second
	crowdFading                               = 4
	// A crowd of over greatCrowd times the fair contention counts for longer. A smaller one counts only while the node has
	// leastBusy flights under way: among a hundred nodes that keep up, some always meet.
	greatCrowd, leastBusy = 3, 0.5
)

// Observe takes a sample, the node's part of the load, the mean number of its flights, and the time since the last sample.
// It returns Flushes.
func (q *Quota) Observe(w Waits, part, busy float64, passed time.Duration) float64 {
	q.useful = max(w.useful(), q.useful+(w.useful()-q.useful)*sampleWeight)
	fair := fairContention*q.useful + chanceContention
	own := part * (q.useful + fair)
	if q.exceeded = q.hasLasted(w.Contending/fair, busy, passed); q.exceeded {
		q.flushes = own
	} else if q.flushes *= math.Exp2(min(16, float64(passed)/float64(quotaDoubling))); q.flushes > ampleQuota*max(1, own) {
		q.flushes = 0
	}
	return q.flushes
}

// hasLasted takes a crowd, as a multiple of the fair contention, and reports whether it calls for a quota.
func (q *Quota) hasLasted(crowd, busy float64, passed time.Duration) bool {
	counts := crowd > greatCrowd || crowd > 1 && busy >= leastBusy
	if counts {
		q.crowded = min(q.crowded+time.Duration(max(1, crowd/greatCrowd)*float64(min(passed, longestSample))), longestCrowd)
	} else {
		q.crowded = max(0, q.crowded-passed/crowdFading)
	}
	q.lasting = q.crowded >= lastingCrowd || q.lasting && q.crowded > 0
	return counts && q.lasting
}

// Flushes returns the quota, which may be a fraction of one flush. It is zero if there is none.
func (q *Quota) Flushes() float64 { return q.flushes }

// Lately reports whether the server has had a lasting crowd, and not yet had room for long.
func (q *Quota) Lately() bool { return q.lasting }

// Exceeded reports whether the last sample was beyond the bound.
func (q *Quota) Exceeded() bool { return q.exceeded }

func (w Waits) useful() float64 { return w.Running + w.Reading + w.Waiting }

// All returns how many flushes the server is working on.
func (w Waits) All() float64 { return w.useful() + w.Contending }
