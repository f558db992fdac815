package convoy

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Several reads under one Sync are one transaction. They have one now(), each holds its locks to the end, and a later one sees no less than an earlier.
// So their answers count only if they have run in one convoy, in their order, and if each would have had its own snapshot.
// The lane tries to keep them so, and rodeTogether alone decides whether it has.

// itinerary is a read's part in that.
type itinerary struct {
	follows bool // an earlier read of its request
	stage   int  // rises in a request with each change of form. A convoy runs all reads of one stage before the next

	// Where it was answered.
	convoy      uint64
	place       int
	ownSnapshot bool
}

// lineUp takes the reads of one request. The first gets the cost of all, so that they fit a convoy together or not at all.
func lineUp(legs []*read) {
	legs[0].itinerary = itinerary{}
	for i, r := range legs[1:] {
		if r.itinerary = (itinerary{follows: true, stage: legs[i].stage}); r.form != legs[i].form {
			r.stage++
		}
		legs[0].cost, r.cost = legs[0].cost+r.cost, 0
	}
}

// rodeTogether takes them once all are answered.
func rodeTogether(legs []*read) bool {
	for i, r := range legs[1:] {
		if r.convoy != legs[i].convoy || r.place <= legs[i].place || !r.ownSnapshot {
			return false
		}
	}
	return true
}

// beginTrial reports whether a request may try those of its forms that are not welcome. It then rides by itself.
func beginTrial(legs []*read, now plain.Moment) bool {
	for i, r := range legs {
		tried := func(earlier *read) bool { return earlier.trial && earlier.form == r.form }
		if !r.trial || slices.ContainsFunc(legs[:i], tried) || r.form.Try(now) {
			continue
		}
		for _, earlier := range legs[:i] {
			if earlier.trial {
				earlier.form.Postpone()
			}
		}
		return false
	}
	for _, r := range legs {
		r.trial = true
	}
	return true
}
