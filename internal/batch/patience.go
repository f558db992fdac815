package batch

import "time"

const (
	// A client's row may wait one part in patienceShare of the time that the
	// client usually spends between inserts. So waiting slows no client by more
	// than that part, and one that inserts back to back never waits.
	patienceShare = 4
	maxPatience   = 12 * time.Millisecond
)

// Pace follows how long one client spends between an answer and its next insert.
type Pace struct {
	answered time.Duration
	pause    time.Duration // average
}

// Arrive records a new insert and returns its patience.
func (p *Pace) Arrive(now time.Duration) time.Duration {
	if p.answered != 0 {
		// The cap lets one long pause be forgotten within a few inserts.
		p.pause += (min(now-p.answered, 4*patienceShare*maxPatience) - p.pause) / 4
	}
	return min(p.pause/patienceShare, maxPatience)
}

// Answered records that the insert has its answer.
func (p *Pace) Answered(now time.Duration) { p.answered = now }
