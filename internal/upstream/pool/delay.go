package pool

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// While brief statements spend much of their time waiting for the server's processors, more backends only wait too, and are
// cold for seconds. Waits for the WAL are no such sign: with slow commits, more backends gain. See journal/busy-backends.md.

const (
	leastDelay     = 500 * time.Microsecond // an idle server has a fifth of this
	delaysForLease = 12                     // a longer lease mostly waits for something else: the network, a disk, a lock or its client
	delayedPause   = 2 * time.Second        // between new backends, for all nodes together
	bearableWait   = 20 * time.Millisecond  // a merged row waits as long on such a server
	ampleNodes     = 3                      // more than these share their BusyBackends
)

// delay is the last wait for a processor that was long enough to count.
type delay struct {
	length time.Duration
	at     time.Time
}

// NoteDelay takes the time for which a request now waits for a processor.
func (p *Pool) NoteDelay(length time.Duration) {
	if length >= leastDelay {
		p.mu.Lock()
		defer p.unlock()
		p.delay = delay{length, time.Now()}
	}
}

// wouldOnlyWait reports whether the server has no processor for a new backend of r's.
func (l *ledger) wouldOnlyWait(r *request, k kin, now time.Time) bool {
	q := r.queue
	if q.kind != backend.General || now.Sub(l.delay.at) >= longestStrain || q.times.mean > delaysForLease*l.delay.length.Seconds() {
		return false
	}
	enough := k.brief >= max(2, l.config.BusyBackends*ampleNodes/max(ampleNodes, l.nodes())) || k.young > 1 && now.Sub(r.arrived) < bearableWait
	slighted := 2*k.young*max(1, len(q.group.startups)) <= k.cold+k.warm // beside the login's other startup parameters
	return enough && k.young > k.old && !slighted && now.Sub(q.group.dialled) < min(time.Duration(l.nodes())*delayedPause, longestPause)
}
