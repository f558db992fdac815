package session

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/session/farewell"
)

// A client that stops reading may block its own goroutine for ever, but not a backend that others need. A write cannot be
// interrupted and resumed under TLS. So one that may block is left to a spill.Backlog, which then takes the later ones too.

const (
	spillAfter             = 100 * time.Millisecond
	spillEach, spillOfNode = 256 << 20, 4 << 30
)

// send returns once p has been written, or is in the backlog.
func (s *session) send(p []byte) error {
	appends := func() bool { return s.maySpill() && s.backlog.Append(p) }
	if s.backlog != nil && appends() {
		return nil
	} else if err := s.awaitBacklog(appends); err != nil || s.backlog != nil {
		return err
	}
	if s.mayBlockBackend(len(p)) {
		s.backlog = s.m.spills.Start(s.memory, p)
		return s.awaitBacklog(s.m.pool.Needed)
	}
	_, err := s.memory.Write(p)
	return err
}

// maySpill reports whether there is a backend that the end of the request frees. Any other would then take a client that is
// still reading for idle.
func (s *session) maySpill() bool {
	return s.link != nil && s.holds == 0 && !s.lease.Counted() && !s.link.InBlock()
}

// mayBlockBackend counts the bytes of a write, and reports whether that may block while a backend could come free.
func (s *session) mayBlockBackend(n int) bool {
	if s.sendRoom -= n; s.sendRoom >= 0 || !s.maySpill() {
		return false
	}
	s.sendRoom = s.socket.SendRoom() - n
	return s.sendRoom < 0
}

// awaitBacklog waits for its end, if there is one. It leaves that running once goesOn, which may be nil, returns true.
func (s *session) awaitBacklog(goesOn func() bool) error {
	if s.backlog == nil {
		return nil
	}
	var again <-chan time.Time
	if goesOn != nil && s.link != nil {
		again = time.Tick(spillAfter)
	}
	for {
		select {
		case <-s.backlog.Done():
			err := s.backlog.Err()
			s.backlog = nil
			return err
		case <-again:
			if goesOn() {
				return nil
			}
		}
	}
}

// catchUp waits until the client has taken its backlog.
func (s *session) catchUp() error {
	if s.backlog == nil {
		return nil
	}
	return s.writing(func() error { return s.awaitBacklog(nil) })
}

// catchUpToPart is catchUp ahead of a goodbye, which must not follow a part of a message.
func (s *session) catchUpToPart() {
	if s.backlog == nil {
		return
	}
	s.client.Raw.SetWriteDeadline(time.Now().Add(farewell.Patience(&s.signals, s.m.cfg.ClientStallTimeout)))
	if s.catchUp() != nil {
		s.client.Raw.Close()
	}
}
