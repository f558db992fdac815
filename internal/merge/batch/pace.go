package batch

import "time"

// Unknown is the pause of a client that has sent no row before.
const Unknown time.Duration = -1

// longPause caps a sample, so that one long pause is forgotten within a few inserts.
const longPause = 200 * time.Millisecond

// Pace follows how long one client spends between an answer and its next insert.
type Pace struct {
	answered time.Duration
	pause    time.Duration // average
}

// Arrive records a new insert and returns the client's usual pause.
func (p *Pace) Arrive(now time.Duration) time.Duration {
	if p.answered == 0 {
		return Unknown
	}
	sample := min(now-p.answered, longPause)
	if p.pause == 0 {
		p.pause = sample
	}
	p.pause += (sample - p.pause) / 4
	return p.pause
}

// Answered records that the insert has its answer.
func (p *Pace) Answered(now time.Duration) { p.answered = now }
