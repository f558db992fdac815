package convoy

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A read may run again since its proof shows that a rollback leaves nothing of it. Only its convoy's check confirms that proof.
// If there is none, as after DDL, a lost backend or a rider that has stopped waiting, the read must first be proved by newer definitions.

// Rerun is a request whose reads have run unconfirmed. Its zero value is of any other.
type Rerun struct {
	Claims []*plain.Statement
	Since  plain.Moment // their definitions must be verified later
}

// Rerun returns what the session must prove before its request passes through.
func (r *Rider) Rerun() Rerun { return r.rerun }

// noteRerun takes a read that has had no answer, and is no longer underway.
func (r *Rider) noteRerun(ride *read) {
	if !ride.unconfirmed.Load() {
		return
	}
	claim := &ride.form.Claim
	if f := ride.form; f.Loose {
		claim = new(plain.Parse(slices.Clone(ride.sql), f.Dialect, f.Types))
	}
	r.rerun = Rerun{append(r.rerun.Claims, claim), plain.Now()}
}

// mayRun comes just before a read's Execute is queued. A rider that abandons it later will see that it may have run.
func (ride *read) mayRun() bool {
	ride.unconfirmed.Store(true)
	return ride.state.Load() != abandoned
}

// rerunSince returns the moment since which the convoy's definitions must be verified, for those of its reads that have run before.
func (t *trip) rerunSince() plain.Moment {
	if slices.ContainsFunc(t.reads, func(r *read) bool { return r.unconfirmed.Load() }) {
		return t.left
	}
	return 0
}

// confirm takes reads whose runs so far have left nothing. Some may be nil.
func confirm(lists ...[]*read) {
	for _, reads := range lists {
		for _, r := range reads {
			if r != nil {
				r.unconfirmed.Store(false)
			}
		}
	}
}

// landStopped follows the check.
func (t *trip) landStopped() {
	for _, r := range t.stopped {
		r.land(alone)
	}
	clear(t.stopped)
	t.sent, t.stopped = false, t.stopped[:0]
}
