package record

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Summary describes a window of time in one or more logs.
type Summary struct {
	Window time.Duration

	// Replies that arrived in the window.
	Succeeded int64
	Rejected  int64 // errors that blame the row
	Refused   int64 // errors that blame the service
	Uncertain int64

	latency, lateness histogram // of the attempts due in the window
}

// histogram holds durations of up to an hour.
type histogram struct{ micros *hdrhistogram.Histogram }

func newHistogram() histogram { return histogram{hdrhistogram.New(1, time.Hour.Microseconds(), 3)} }

func (h histogram) observe(d time.Duration) {
	_ = h.micros.RecordValue(min(d, time.Hour).Microseconds()) // fails only out of range
}

func (h histogram) at(percentile float64) time.Duration {
	return time.Duration(h.micros.ValueAtQuantile(percentile)) * time.Microsecond
}

// Filter picks attempts.
type Filter func(Token, *Attempt) bool

// Summarize describes the window from one time since the log's start to another.
//
// Latency runs from when an attempt was due, so a stall is charged to every
// attempt that it held up. One that was due but never sent counts as having
// taken until the end of the run. A closed loop has few attempts due during a stall,
// so there those under way as the window begins count too. Latency leaves out the attempts that exclude
// picks, and those that were late because they stood behind one on its connection.
func Summarize(l *Log, from, to time.Duration, exclude Filter) *Summary {
	return SummarizeAll([]*Log{l}, from, to, exclude, nil)
}

// SummarizeAll is Summarize for the logs of several machines with one start time.
// If only is not nil, the latency is that of the attempts that it picks.
func SummarizeAll(logs []*Log, from, to time.Duration, exclude, only Filter) *Summary {
	s := &Summary{Window: to - from, latency: newHistogram(), lateness: newHistogram()}
	for _, l := range logs {
		for i := range l.Clients {
			s.addClient(l, &l.Clients[i], from, to, exclude, only)
		}
	}
	return s
}

func (s *Summary) addClient(l *Log, c *Client, from, to time.Duration, exclude, only Filter) {
	var shadow time.Duration // an attempt due before this was held up by an excluded one
	var free time.Duration   // when the client's last attempt ended
	for n := range c.Attempts {
		a, token := &c.Attempts[n], NewToken(c.ID, n)
		if from <= a.Done && a.Done < to {
			s.count(a)
		}
		if a.Due < shadow || (exclude != nil && exclude(token, a)) {
			shadow = a.Done
		} else if (from <= a.Due || (l.Interval == 0 && from <= a.Done)) && a.Due < to && (only == nil || only(token, a)) {
			s.latency.observe(a.Done - a.Due)
			s.lateness.observe(max(0, a.Sent-max(a.Due, free)))
		}
		free = a.Done
	}
	if l.Interval == 0 || c.Next < shadow || only != nil {
		return
	}
	for due := c.Next; due < min(to, l.End); due += l.Interval {
		if due >= from {
			s.latency.observe(l.End - due)
		}
	}
}

func (s *Summary) count(a *Attempt) {
	switch {
	case a.Outcome == Uncertain:
		s.Uncertain++
	case a.Outcome != Failed:
		s.Succeeded++
	case a.Code.Refusal():
		s.Refused++
	default:
		s.Rejected++
	}
}

// Rate returns the successful statements a second.
func (s *Summary) Rate() float64 { return float64(s.Succeeded) / s.Window.Seconds() }

// Latency returns a percentile, such as 99.9.
func (s *Summary) Latency(percentile float64) time.Duration { return s.latency.at(percentile) }

// Lateness returns a percentile of how long after it was due and free to go an
// attempt was sent. That part of its latency is the load machine's own.
func (s *Summary) Lateness(percentile float64) time.Duration { return s.lateness.at(percentile) }
