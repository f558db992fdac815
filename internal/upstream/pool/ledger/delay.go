package ledger

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// While brief statements spend much of their time waiting for the server's processors, more backends only wait too, and are
// cold for seconds. Waits for the WAL are no such sign: with slow commits, more backends gain. See journal/busy-backends.md.

const (
	leastDelay         = 500 * time.Microsecond // an idle server has a fifth of this
	delaysForLease     = 12                     // a longer lease mostly waits for something else: the network, a disk, a lock or its client
	delaysForSlowLease = 16                     // then slow logins do not count either, which may be seconds old
	delayedPause       = 2 * time.Second        // between new backends, for all nodes together
	bearableWait       = 20 * time.Millisecond  // a merged row waits as long on such a server
	ampleNodes         = 3                      // more than these share their BusyBackends
)

// delay is the last wait for a processor that was long enough to count.
type delay struct {
	length time.Duration
	at     time.Time
	read   time.Time // when any was last measured
}

func (d *delay) note(length time.Duration, now time.Time) {
	if d.read = now; length >= leastDelay {
		d.length, d.at = length, now
	}
}

// isMinor reports whether a recent reading shows that a queue's leases wait far longer for something else than for processors.
func (d *delay) isMinor(q *queue, now time.Time) bool {
	length := leastDelay
	if now.Sub(d.at) < longestStrain {
		length = d.length
	}
	return now.Sub(d.read) < longestStrain && q.times.mean > delaysForSlowLease*length.Seconds()
}

// wouldOnlyWait reports whether the server has no processor for a new backend of r's.
func (l *Ledger) wouldOnlyWait(r *Request, k kin, now time.Time) bool {
	q := r.queue
	if q.kind != backend.General || now.Sub(l.delay.at) >= longestStrain || q.times.mean > delaysForLease*l.delay.length.Seconds() {
		return false
	}
	enough := k.brief >= max(2, l.config.Busy*ampleNodes/max(ampleNodes, l.limits.Nodes)) || k.young > 1 && now.Sub(r.arrived) < bearableWait
	slighted := 2*k.young*max(1, q.group.clients.Startups()) <= k.cold+k.warm // beside the login's other startup parameters
	return enough && k.young > k.old && !slighted && now.Sub(q.group.dialled) < min(time.Duration(l.limits.Nodes)*delayedPause, longestPause)
}
