package session

import (
	"errors"
	"os"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A draining node does not close a connection right behind its last reply. A driver that sees both together fails a
// statement that has committed, and a balancer may reset what it has yet to pass on. So the node stays until the client
// has had time to read, and gives 57P01 as the answer to its next request. Only an idle client is told unasked.

var (
	errDraining = errors.New("the node is draining")
	errSeenOff  = errors.New("the client has been told of the drain")
	errUnheeded = errors.New("the client goes by the close alone")
)

// Behind a balancer the node cannot see what a client has received, and its close may come as a reset that discards the
// rest. There a client is taken to read at least slowReader bytes a second, and to be at most mostBehind behind.
const (
	slowReader = 128 << 10
	mostBehind = time.Minute
)

// balancerLag is how long a busy balancer is given to pass a goodbye on. If HAProxy finds the close along with it,
// the firewall rule drops both, and the client's statement seems uncertain.
const balancerLag = 3 * time.Second

// mostRefusals is enough for a statement, and for the rollback or ping by which a pool then finds its connection broken.
// A client that asks again goes by the close alone. Its request waits for that, or all its others would fail meanwhile.
const mostRefusals = 2

// noteWritten moves the time by which a slow client has read its replies.
func (s *session) noteWritten(bytes int) {
	now := time.Now()
	if !s.balanced {
		bytes = 0
	}
	behind := max(0, s.readBy.Sub(now)) + time.Duration(bytes)*time.Second/slowReader
	s.wroteAt, s.readBy = now, now.Add(min(behind, mostBehind))
}

// seeOff runs nothing more for the client of a draining node, and returns the cause with which its session ends.
func (s *session) seeOff() error {
	if err := s.sendReplies(); err != nil {
		return err
	}
	s.setState(Idle)
	readBy := s.readBy
	var refused int
	var told, silent bool
	var begun, failed bool // of the present request
	over := func() error {
		if silent {
			return errUnheeded
		}
		return errSeenOff
	}
	for until := readBy.Add(parting); !told || time.Now().Before(until); {
		typ, body, err := s.nextBy(until)
		opens := err == nil && !begun && s.opensBlock(typ, body)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded) && told:
			return over()
		case errors.Is(err, os.ErrDeadlineExceeded), opens && !told:
			if !s.mayLinger() {
				return errShutdown()
			}
			s.out, until = errShutdown().Append(s.out), time.Now().Add(parting)
			if err := s.sendReplies(); err != nil {
				return err
			}
			s.letGo()
			told, failed, silent = true, true, opens // that answers its next request
		case err != nil, typ == wire.MsgTerminate:
			return errClientLeft
		case !told && !begun && s.answerAftermath(typ, body):
			until = later(until, time.Now().Add(parting))
		case silent, opens, typ == wire.MsgSync && !begun: // an error for that Sync wedges psycopg, and a plain answer misleads postgres.js 3
			silent = true
		case typ == wire.MsgFlush && !begun:
		case typ == wire.MsgQuery, typ == wire.MsgSync, typ == wire.MsgFunctionCall, typ == wire.MsgFlush:
			if !failed {
				s.out = errShutdown().Append(s.out)
			}
			// Without ReadyForQuery, libpq reads on and reports only the close, and a stream of node-postgres never ends.
			if told, failed = true, typ == wire.MsgFlush; failed {
				until = later(until, time.Now().Add(parting))
			} else {
				s.out, until, begun = wire.AppendReadyForQuery(s.out, wire.TxIdle), readBy, false
				refused++
				silent = refused == mostRefusals
			}
		default: // the end of its request is on the way
			until, begun = later(until, time.Now().Add(parting)), true
		}
		if err := s.sendReplies(); err != nil {
			return err
		}
	}
	return over()
}

// mayLinger reports whether a close should wait for a balancer. Two drivers use a connection until it is closed.
func (s *session) mayLinger() bool {
	return s.client.Balanced && !s.client.Asyncpg && !s.client.PostgresJS && !s.killed.Load()
}

// closeBy returns when to close on a client that has had its last message, and stays silent.
func (s *session) closeBy(cause error) time.Time {
	wait := parting
	if errors.Is(cause, errSeenOff) && s.mayLinger() {
		wait = max(wait, min(balancerLag, time.Until(*s.m.leaveBy.Load())))
	}
	return time.Now().Add(wait)
}

// nextBy waits for the client's next message until the given time, or until the drain must end.
func (s *session) nextBy(until time.Time) (typ byte, body []byte, err error) {
	for {
		s.woken.Store(false)
		deadline := *s.m.leaveBy.Load()
		if !time.Now().Before(deadline) || s.killed.Load() {
			return 0, nil, os.ErrDeadlineExceeded
		}
		if until = later(until, time.Now().Add(pause)); until.Before(deadline) { // what has arrived already is still read
			deadline = until
		}
		if s.client.Raw.SetReadDeadline(deadline); s.woken.Load() {
			continue
		}
		if typ, body, err = s.in.Next(); !errors.Is(err, os.ErrDeadlineExceeded) || !s.woken.Load() {
			return typ, body, err
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
