package session

import (
	"github.com/pgcarpool/pgcarpool/internal/contain"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// copyIn relays one COPY FROM STDIN. The server may send notices or an error at any time, and stops reading
// if they are not read, so a second goroutine carries the data while this one goes on with the replies.
func (s *session) copyIn(o *relay.Op) error {
	if err := s.Flush(); err != nil {
		return err
	}
	l := s.link
	p := &relay.Pump{In: &s.in.Reader, Conn: l.Conn, Rearm: s.in.Disarm, Flushes: o.Kind == wire.MsgExecute}
	done := make(chan error, 1)
	s.in.Grown = true
	go func() {
		err := contain.ErrPanic
		_ = s.m.contained.Run(func() { err = p.Run() })
		if err != nil {
			l.Conn.Close() // which rolls the COPY back, and ends the wait for replies
		}
		done <- err
	}()

	err := s.awaitCopyEnd()
	if err != nil {
		l.Conn.Close()
	}
	p.Stop.Store(true)
	s.wake()
	if pumpErr := <-done; pumpErr != nil {
		l.Broken = pumpErr
		s.link.NoteCutShort(o)
		return s.in.Explain(pumpErr)
	}
	if err != nil {
		return err
	} else if p.OwesReady() {
		l.Work.Flight.Copy = flight.CopySynced
	} else if typ := p.Stray(); typ != 0 { // the server would end the session
		l.Work.Flight.Fail(l.Ops.Pending(), &s.txn)
		s.out = wire.Errorf("08P01", "unexpected message type 0x%02X during COPY from stdin", typ).Append(s.out)
		return wire.Fatalf("08P01", "terminating connection because protocol synchronization was lost")
	}
	return nil
}

// awaitCopyEnd relays replies up to the one that ends the COPY, and leaves that unread.
func (s *session) awaitCopyEnd() error {
	for {
		typ, _, err := s.link.Conn.R.Header()
		if err != nil {
			return s.link.Lose(err)
		}
		if typ == wire.MsgCommandComplete || typ == wire.MsgErrorResponse {
			return nil
		}
		if err := s.Receive(); err != nil {
			return err
		}
		if err := s.Flush(); err != nil {
			return err
		}
	}
}
