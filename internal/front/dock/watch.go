package dock

import (
	"slices"
	"time"
)

const (
	// A client may put off its acknowledgment for ackDelay. A reply that takes longer stands in a queue only if none of the next witnesses
	// samples has overtaken it. Otherwise its way is uneven, or it is lost: TCP sends none again within lostDelay.
	ackDelay, lostDelay = 50 * time.Millisecond, 180 * time.Millisecond
	witnesses           = 16
	// The link is full once half of the last watchedSamples stood in a queue. One that was lost counts for lossWeight.
	watchedSamples, lossWeight = 64, 4
)

// watch looks for sure signs that the node's link is full. It has no clock.
type watch struct {
	samples, overtaken []sample // oldest first
	left               int      // the number of the last that it has judged
	trip               time.Duration
	signs              float64 // for each recent sample
}

// isFull judges the samples that should have arrived by now.
func (w *watch) isFull(now time.Duration) bool {
	for len(w.overtaken) > 0 && now-w.overtaken[0].sent > lostDelay+w.trip {
		if !pop(&w.overtaken).hasArrived() {
			w.signs += lossWeight * 1.0 / watchedSamples
		}
	}
	for len(w.samples) > 0 && now-w.samples[0].sent > ackDelay+w.trip {
		s := w.samples[0]
		if arrived, trip := s.to.delivery(s.sent); !arrived {
			if w.trip = trip; now-s.sent <= ackDelay+trip {
				break
			}
			if slices.ContainsFunc(w.samples[1:min(len(w.samples), 1+witnesses)], sample.hasArrived) {
				w.overtaken = append(w.overtaken, s)
			} else {
				w.signs += 1.0 / watchedSamples
			}
		}
		w.left, w.signs = pop(&w.samples).number, w.signs-w.signs/watchedSamples
	}
	return w.signs > 0.5
}

func (s sample) hasArrived() bool {
	arrived, _ := s.to.delivery(s.sent)
	return arrived
}
