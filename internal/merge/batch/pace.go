package batch

import "time"

// longPause caps a sample, so that one long pause is forgotten within a few inserts.
const longPause = 200 * time.Millisecond

// Pace follows how long one client spends between an answer and its next insert.
type Pace struct {
	answered time.Duration
	pause    time.Duration // average
}

// Arrive records a new insert and returns the client's usual pause, which is zero at first.
func (p *Pace) Arrive(now time.Duration) time.Duration {
	if p.answered == 0 {
		return 0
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
