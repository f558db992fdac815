package session

import (
	"time"

	"pgcarpool/internal/pool"
)

// A probe mostly fails because DDL has a definition locked or half dropped, which is over in a moment.
const (
	patience     = 100 * time.Millisecond // before a session takes a pin instead, which lasts until its next request
	longestPause = 500 * time.Millisecond
)

// collectPatiently repeats a failed collect. If no pin is to be had, giving up would end the session, so it goes on
// for as long as a statement may wait for a backend.
func (s *session) collectPatiently() error {
	err := s.collect()
	if !isRefusal(err) || s.pinned {
		return err
	}
	began := time.Now()
	if err = s.recollect(err, began.Add(patience)); !isRefusal(err) || s.pin() == nil {
		return err
	}
	return s.recollect(err, began.Add(s.m.pool.Patience(pool.Session)))
}

// recollect repeats collect until the server stops refusing, or the deadline has passed.
func (s *session) recollect(err error, deadline time.Time) error {
	for pause := time.Millisecond; isRefusal(err) && time.Now().Before(deadline) && !s.aborted.Load(); pause *= 2 {
		pause = min(pause, longestPause, time.Until(deadline))
		time.Sleep(pause)
		err = s.collect()
	}
	return err
}

// hasRun reports whether any statement has run since the session last knew all its state.
func (s *session) hasRun() bool { return s.link.bound || s.holds&holdsUnread != 0 }
