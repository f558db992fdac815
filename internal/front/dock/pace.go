package dock

import (
	"math"
	"time"
)

// At a moderate load each request would wake a thread, and the runtime a second one to look for more. That costs as much as all
// else that a row needs. So the dock lets a few requests gather before it looks, where that is a small part of their clients' time.
const (
	gathered, leastGathered = 12, 3
	longestRest             = 500 * time.Microsecond
	restsPerCycle           = 32 // a client's cycle is the time from one of its requests to the next
	// shortestCycle keeps a request that comes in two packets from counting as a very busy client.
	shortestCycle = time.Millisecond
	// paceTime is the time over which past requests fade.
	paceTime = 20 * time.Millisecond
)

// pace decides how long the dock rests between two looks. It has no clock: its times are offsets from any fixed instant.
type pace struct {
	at       time.Duration
	requests float64 // faded
	haste    float64 // the sum of their clients' requests a second, so that the busiest clients count most
}

// look begins a look's requests.
func (p *pace) look(now time.Duration) {
	kept := math.Exp(-float64(now-p.at) / float64(paceTime))
	p.at, p.requests, p.haste = now, p.requests*kept, p.haste*kept
}

// note takes one of them, and the time since its client's last.
func (p *pace) note(cycle time.Duration) {
	p.requests++
	p.haste += 1 / max(cycle, shortestCycle).Seconds()
}

// rest returns the time from this look to the next, or zero if each request should be heard at once.
func (p *pace) rest() time.Duration {
	if p.haste == 0 {
		return 0
	}
	apart, cycle := float64(paceTime)/p.requests, float64(time.Second)*p.requests/p.haste
	rest := min(float64(longestRest), gathered*apart, cycle/restsPerCycle)
	if rest < leastGathered*apart {
		return 0
	}
	return time.Duration(rest)
}
