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

// collectPatiently repeats a failed collect until the session has a pin. Giving up without one would end the session,
// so it goes on for as long as a statement may wait for a backend.
func (s *session) collectPatiently() error {
	err := s.collect()
	if !isRefusal(err) || s.pinned {
		return err
	}
	began := time.Now()
	for pause := time.Millisecond; isRefusal(err) && !s.aborted.Load(); pause *= 2 {
		left := patience - time.Since(began)
		if left <= 0 {
			if left = s.m.pool.Patience(pool.Session) - time.Since(began); left <= 0 || s.pin() == nil {
				break
			}
		}
		pause = min(pause, longestPause)
		time.Sleep(min(pause, left))
		err = s.collect()
	}
	return err
}

// hasRun reports whether any statement has run since the session last knew all its state.
func (s *session) hasRun() bool { return s.link.bound || s.holds&holdsUnread != 0 }
