package dock

import (
	"math"
	"time"
)

// After a stall, thousands of rows commit at once. Their replies are a packet each on as many connections, so TCP paces none of them. An interface
// drops what its queue cannot hold, and TCP sends all those again at the same moment, ever more seldom: some then take seconds.
// So the dock spreads a burst. See journal/bursts-of-replies.md.
const (
	burst     = 500    // half of an interface's usual queue
	leastRate = 50_000 // a second, beyond that
	speedUp   = 2      // or so many times the recent rate
	rateTime  = 100 * time.Millisecond
)

// allowance says how many replies may leave. It has no clock: its times are offsets from any fixed instant.
type allowance struct {
	at    time.Duration
	spent float64 // of the burst
	rate  float64 // a second, faded over rateTime
}

// take returns how many of some replies may leave now, and counts those.
func (a *allowance) take(replies int, now time.Duration) int {
	passed := (now - a.at).Seconds()
	a.spent = max(0, a.spent-passed*max(leastRate, speedUp*a.rate))
	n := min(replies, int(burst-a.spent))
	a.at, a.spent, a.rate = now, a.spent+float64(n), a.rate*math.Exp(-passed/rateTime.Seconds())+float64(n)/rateTime.Seconds()
	return n
}
