package dock

import (
	"math"
	"slices"
	"time"
)

// A link that is slower than the allowance fills its queue with replies, and the node's flushes wait behind those on each round trip.
// So once requests take long and a watch has found the link full, only so many may be on their way as keep that queue short. See journal/a-full-link.md.
const (
	sampleEvery = 8  // replies
	tookOver    = 64 // requests, for their mean time

	// The window seeks the size at which replies wait in the link for queueTime. It shrinks only once none has been quick for standingTime:
	// a machine whose host takes its cores delays many replies, but not all, and a smaller window would only leave its link idle.
	standingTime = 30 * time.Millisecond
	queueTime    = 4 * time.Millisecond
	leastWindow  = 4 * sampleEvery

	// Whatever the window, leastShare of the rate over meanTime may leave.
	leastShare = 1.0 / 3
	meanTime   = 4 * time.Second

	// It opens when it has held nothing for calmTime.
	calmTime = 200 * time.Millisecond
	// It also does if no reply arrives quickly for vainTime, and vainTrips of the queue up to that. Each time in a row it stays open for longer.
	vainTime, vainTrips    = 100 * time.Millisecond, 6
	firstRest, longestRest = 250 * time.Millisecond, 5 * time.Minute
)

// peer is a client that replies go to. Times are offsets from one fixed instant.
type peer interface {
	// askedAt returns when its last request came.
	askedAt() time.Duration
	// delivery reports whether it has acknowledged a reply that was written since then, and if not, its least round trip.
	delivery(since time.Duration) (arrived bool, trip time.Duration)
}

// sample is one reply. The link keeps their order, so its arrival shows that all before it have left.
type sample struct {
	to     peer
	number int
	sent   time.Duration
}

// window bounds the replies that are on their way. It has no clock.
type window struct {
	watch watch // while it is open

	took       time.Duration // the mean from a request until its reply is ready
	sent, left int           // numbers of replies
	samples    []sample      // oldest first
	lookedAt   time.Duration
	trip       time.Duration // of the last sample that was found on its way

	at         time.Duration
	rate, owed float64 // the mean a second, and the replies that leastShare of it lets go

	size            float64       // zero while it is open
	closedAfter     int           // the number of a reply
	heldAt, quickAt time.Duration // when it last held a reply, and saw one arrive quickly
	longest         time.Duration // the queue since then
	rest, restTill  time.Duration
}

// ready takes the time of a request whose reply is ready. One that has met a lock or a stall counts only in part.
func (w *window) ready(took time.Duration) {
	if w.took += (min(took, 2*promptTime) - w.took) / tookOver; w.took < promptTime {
		w.rest, w.restTill = 0, 0
	}
}

// note counts a reply that leaves.
func (w *window) note(to peer, now time.Duration) {
	w.sent, w.rate, w.owed = w.sent+1, w.rate+1/meanTime.Seconds(), max(0, w.owed-1)
	switch s := (sample{to, w.sent, now}); {
	case w.size == 0 && (w.took < promptTime || now < w.restTill):
		w.watch = watch{}
	case w.sent%sampleEvery != 0:
	case w.size == 0:
		w.watch.samples = append(w.watch.samples, s)
	default:
		w.samples = append(w.samples, s)
	}
}

// room returns how many replies may leave now. So many wait.
func (w *window) room(replies int, now time.Duration) int {
	passed, least := (now - w.at).Seconds(), leastShare*w.rate
	w.at, w.rate, w.owed = now, w.rate*math.Exp(-passed/meanTime.Seconds()), min(w.owed+least*passed, 1+least*queueTime.Seconds())
	switch since := now - w.lookedAt; {
	case w.size == 0:
		if w.watch.isFull(now) {
			w.left, w.samples, w.trip, w.watch = w.watch.left, w.watch.samples, w.watch.trip, watch{}
			w.size, w.closedAfter, w.heldAt, w.quickAt, w.longest = max(leastWindow, w.rate*(queueTime+w.trip).Seconds()), w.sent, now, now, 0
		}
	case now-w.heldAt > calmTime:
		w.size, w.samples = 0, nil
	case w.heldAt-w.quickAt > vainTime+vainTrips*min(w.longest, vainTime):
		w.size, w.samples, w.restTill, w.rest = 0, nil, now+w.rest, min(max(firstRest, 4*w.rest), longestRest)
	case w.free() < replies && since >= spreadTick/2:
		w.resize(replies, now)
	}
	if w.free() < replies {
		w.heldAt = now
	}
	return max(w.free(), int(w.owed))
}

func (w *window) free() int {
	if w.size == 0 {
		return math.MaxInt
	}
	return max(0, int(w.size)-(w.sent-w.left))
}

// look finds the newest sample that has arrived, and returns for how long the next is overdue.
func (w *window) look(now time.Duration) (queued time.Duration) {
	w.lookedAt = now
	for i, s := range slices.Backward(w.samples) {
		arrived, trip := s.to.delivery(s.sent)
		if arrived {
			if now-s.sent-w.trip < 2*queueTime {
				w.quickAt, w.longest, w.rest = now, 0, 0
			}
			clear(w.samples[:i+1])
			w.left, w.samples = s.number, w.samples[i+1:]
			break
		}
		w.trip, queued = trip, now-s.sent-trip
	}
	w.longest = max(w.longest, queued)
	return queued
}

// resize looks, and changes a window that holds replies. That doubles or halves in a round trip at most.
func (w *window) resize(replies int, now time.Duration) {
	was := max(w.left, w.closedAfter)
	queued := w.look(now)
	if arrived := w.left - was; arrived > 0 && (now-w.heldAt < queueTime || w.free() < replies) {
		change := min(1, max(-0.5, 1-queued.Seconds()/queueTime.Seconds()))
		if change > 0 || now-w.quickAt > standingTime {
			w.size = max(leastWindow, w.size+min(float64(arrived), w.size)*change)
		}
	}
}
