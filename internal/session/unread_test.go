package session

import (
	"testing"
	"time"
)

// The session reads and answers a request just after a cancel has found that unread.
func TestCancelOfAnAnsweredRequestSparesTheNext(t *testing.T) {
	s, answered := &session{}, make(chan struct{})
	s.unread.noteCancel(func() bool {
		go func() {
			s.noteAnswered()
			close(answered)
		}()
		select {
		case <-answered:
		case <-time.After(50 * time.Millisecond): // the answer waits for the cancel
		}
		return true
	})
	s.cancelled.Store(true)
	<-answered
	if s.forgetCancel(); s.cancelled.Load() {
		t.Error("the next request is cancelled")
	}
}
