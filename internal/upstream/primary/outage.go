package primary

import (
	"math/rand/v2"
	"time"
)

// The least and the longest pause between dials that get no answer.
const (
	FirstBackoff = 50 * time.Millisecond
	LastBackoff  = time.Second
)

// Most outages are restarts of a few seconds, which the longest pause would lengthen by much. So a pause is no longer than
// RecoveryInterval, unless there are many nodes to ask, or it is a small part of the outage so far. See journal/replanning.md.
const (
	pausePerNode = 30 * time.Millisecond
	outageParts  = 30
)

// Jitter returns from half of d to all of it, so that nodes do not move in step.
func Jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }

// Outage paces dials while no primary answers: only of the proxy's own login, one at a time, ever more slowly.
// It is zero while the primary answers. It does no I/O, and is not safe for concurrent use.
type Outage struct {
	Cause error

	// Stalled says that the server answers nothing, but holds its sockets open. Work sent there
	// would hang, whereas work that waits here is safe. Its backends are kept, in case it recovers.
	Stalled bool
	Fenced  bool // the server has said that it is no longer the primary

	began   time.Time
	backoff time.Duration
	retry   time.Time
	trying  bool
}

// AllowsDial reports whether a dial may begin. fresh says that no open backend would do in its place.
func (o *Outage) AllowsDial(own, fresh bool, now time.Time) bool {
	return o.Cause == nil || own && (fresh || !o.Stalled) && !o.trying && !now.Before(o.retry)
}

// NoteDial holds further dials back until Extend, or the outage's end.
func (o *Outage) NoteDial() { o.trying = true }

// Hasten ends the pause, since a new primary has been seen.
func (o *Outage) Hasten() { o.backoff, o.retry = 0, time.Time{} }

// Extend puts off the next dial of one among so many nodes, and reports whether the cause is worth a line in the log.
func (o *Outage) Extend(cause error, nodes int, now time.Time) (news bool) {
	if o.Cause == nil {
		o.began = now
	}
	news = o.Cause == nil || o.Cause.Error() != cause.Error() && o.backoff < LastBackoff
	o.backoff = min(max(FirstBackoff, 2*o.backoff), LastBackoff)
	pause := min(o.backoff, max(RecoveryInterval, time.Duration(nodes)*pausePerNode, now.Sub(o.began)/outageParts))
	o.Cause, o.retry, o.trying = cause, now.Add(Jitter(pause)), false
	return news
}
