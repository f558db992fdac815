package session

import (
	"sync"
	"sync/atomic"
)

// A client is not read while its last backend is scrubbed, its BEGIN is sent, or memory is short. A cancel that comes
// meanwhile is for the next request if that has arrived already, and otherwise for none.

// unread is what the session and a cancel know of input that has not been served.
type unread struct {
	mu        sync.Mutex  // keeps an answer from coming between a cancel's look at the input and its note
	buffered  atomic.Bool // some had been read when the last request was answered
	cancelled atomic.Bool // a cancel has come behind some since then
}

// cancelRequest takes a client's cancel. Any goroutine may call it.
func (s *session) cancelRequest() {
	s.unread.noteCancel(s.socket.Readable)
	s.cancel()
}

func (u *unread) noteCancel(readable func() bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.buffered.Load() || readable() {
		u.cancelled.Store(true)
	}
}

// noteAnswered must come before a request's last reply is sent.
func (s *session) noteAnswered() {
	s.unread.mu.Lock()
	defer s.unread.mu.Unlock()
	s.unread.buffered.Store(len(s.in.Buffered()) > 0)
	s.unread.cancelled.Store(false)
}
