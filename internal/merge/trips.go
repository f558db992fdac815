package merge

import (
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

const (
	// A request's time varies by this much on an idle server too.
	usualDelay = 200 * time.Microsecond
	// From this delay on, the server is asked whether it is the cause.
	notableDelay = time.Millisecond

	codeNoRight = "42501"
)

// trips follows the round trips of empty requests.
type trips struct {
	count       int
	least, mean time.Duration
	delay       time.Duration // by which one usually takes longer than it could
	waking      time.Duration // the most of that which the server's cores explain
	mayNotSleep bool
}

// record takes a trip and the kernel's least, and estimates how far away the server is. The kernel sees no further than the first relay,
// and a request's time includes waiting for a core, just when the cheaper flush is most needed. That wait varies, and distance does not.
// So the least time, which is slowly forgotten, counts only by as much as it exceeds the variation.
func (t *trips) record(trip, network time.Duration) (distance time.Duration) {
	const enough = 8
	if t.count++; t.count == 1 {
		t.least = trip
	}
	t.least = min(trip, t.least+t.least/32)
	t.mean += (trip - t.mean) / time.Duration(min(t.count, enough))
	followDelay(&t.delay, trip-t.least)
	if t.count < enough {
		return network
	}
	return max(network, 2*t.least-max(t.mean, t.least))
}

// followDelay counts a stall only in part.
func followDelay(mean *time.Duration, sample time.Duration) {
	*mean += (min(sample, 4**mean+2*time.Millisecond) - *mean) / 4
}

// locateDelay finds out how much of the delay is the server's. Fewer and larger flushes relieve a server that lacks cores.
// But if it is the node's own link or machine that is slow, they only make its rows later still, and so its link fuller.
func (t *trips) locateDelay(timeWaking func() (time.Duration, error)) {
	const margin = 2 // a timer's wake-up is only like a request's
	if t.delay < notableDelay || t.mayNotSleep {
		t.waking = t.delay
	} else if waking, err := timeWaking(); err == nil {
		followDelay(&t.waking, margin*waking)
	} else {
		t.mayNotSleep = wire.HasCode(err, codeNoRight)
	}
}

// usual returns a trip's time.
func (t *trips) usual() time.Duration { return t.least + t.delay }

// serverDelay returns the batch.Server.Delay.
func (t *trips) serverDelay() time.Duration { return max(0, min(t.delay, t.waking)-usualDelay) }

// likelyDelay returns the wait for a core. The first trips may all have had one, so they are compared with the kernel's.
func (t *trips) likelyDelay(r reading) time.Duration {
	const first = 6
	if t.count <= first {
		return r.roundTrip - r.networkTrip
	}
	return min(t.delay, t.waking)
}

// wakingSQL sleeps for $1 seconds, and returns how many microseconds that has taken.
const wakingSQL = `SELECT pg_catalog.concat((pg_catalog.date_part('epoch', pg_catalog.clock_timestamp() - began) * 1e6)::pg_catalog.int8)
FROM pg_catalog.clock_timestamp() AS began, pg_catalog.pg_sleep(CASE WHEN began IS NOT NULL THEN $1::pg_catalog.float8 END)`

// timeWaking returns how long a backend has waited for a core after the shortest sleep, by the server's own clock.
func (l pooledLease) timeWaking() (time.Duration, error) {
	text, err := l.Query(wakingSQL, "0.001")
	if err != nil {
		return 0, err
	}
	micros, err := strconv.Atoi(string(text))
	return max(0, time.Duration(micros)*time.Microsecond-time.Millisecond), err
}
