// Package relay is a session's line to its backend: the socket, the messages that the server has yet to answer, and
// the node's own messages among the client's.
//
// Ask is the one way to put a query of the node's own and wait for its answer.
//
// A line is half duplex. Every message sent to a backend is queued as an op, and package pipeline tells when the
// server has no more to say. The session writes a bounded run of messages to an idle server, reads until the queue is
// empty, and only then reads the client again. Neither side can therefore block the other, nothing is buffered without
// bound, and no second goroutine is woken. A goroutine for each direction is the obvious design, but costs a hand-off
// or a lock on every message. Only COPY FROM and a long pause inside a transaction need both sockets watched, and
// borrow a goroutine for as long as they last.
package relay

import (
	"errors"
	"os"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/overhead"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/interrupt"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/txn"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// MaxAhead bounds what is sent behind a message that the server has yet to answer. The server may stop
// reading while it writes, so that much must fit in the sockets' buffers.
const MaxAhead = 32 << 10

var (
	// ErrLost says that the backend is gone. Line.Broken has the cause.
	ErrLost = errors.New("the backend is lost")

	// ErrSkipped says that the client's request has failed, and that the client has its error. The server drops all until a Sync.
	ErrSkipped = errors.New("the request has failed")
)

// Line stays with one backend, and serves whichever client has that. So its buffers are as many as the backends.
type Line struct {
	Conn *backend.Conn
	Client

	Send   []byte // queued messages that have not been written
	Ops    pipeline.Queue[Op]
	Answer Answer // to the node's own messages
	Broken error  // why the backend is lost

	Unnamed *prepared.Statement // what the unnamed statement is, if that is known
	Reads   lease.Reads         // of the catalog, as of the last mark or check; empty if it needs a mark
	Reach   *plain.State        // what the client's statements may have changed
	Placed  func(name []byte)   // is told of each name under which the backend may get a client's statement

	MayCommit func() bool // reports whether the request's messages may, written or not

	Resent plain.Moment // when a trial was last rolled back

	Bound     bool // the transaction has made a portal, or run a Query
	Sent      bool // and that message has been written, not only queued
	ParsedOwn bool // the node has queued a Parse of its own since the client's last Execute
	Undecided bool // all that was written has been answered, and none of it may have committed
	CaughtUp  bool // the backend has answered part of the request, and was then idle

	asksFor  overhead.Kind // see AskFor
	names    []byte        // backs the ops' names
	watchdog watchdog
	trial    trial
}

// Client is the side of whoever has the backend.
type Client struct {
	Txn      *txn.State
	Signals  *interrupt.Signals
	Replies  Replies
	Overhead *overhead.Meter
}

// Replies takes the server's replies.
type Replies interface {
	// Receive handles the backend's next message.
	Receive() error
	// Await is Receive for when an op is pending. It first passes on what may leave.
	Await() error
	// Undo takes back what queuing an op has changed, since that has failed or is skipped.
	Undo(o *Op, failed bool)
	// Refuse gives the client an error that a query of the node's own has met in its transaction.
	Refuse(e *wire.Error)
}

// Exchange sends the queued messages and takes replies until all are answered.
func (l *Line) Exchange() error { return l.ExchangeBut(0) }

// ExchangeBut is an Exchange that does not wait for the answers to the last few messages.
func (l *Line) ExchangeBut(few int) error {
	if l.Broken != nil {
		return ErrLost
	}
	if l.Ops.State() == pipeline.Skipping {
		l.Ops.Skip(l.Replies.Undo)
	}
	if l.Bound && !l.Sent || l.Undecided && l.MayCommit() {
		if err := l.Hear(); err != nil {
			return err
		}
	}
	if len(l.Send) > 0 {
		l.keepTrial()
		l.Write(l.Send)
		if l.Send = l.Send[:0]; l.Broken != nil {
			return ErrLost
		}
	}
	for len(l.Ops.Pending()) > few {
		if err := l.awaitTrial(); err != nil {
			return err
		} else if len(l.Ops.Pending()) <= few {
			break
		}
		if err := l.Replies.Await(); err != nil {
			return err
		}
	}
	if few == 0 {
		l.Ops.Clear()
		l.names, l.Undecided = l.names[:0], l.Sent && !l.MayCommit()
	}
	return nil
}

// Hear follows a wait. A loss meanwhile must show before the next message is sent, which would make that uncertain.
func (l *Line) Hear() error {
	for len(l.Conn.R.Buffered()) > 0 || !l.Conn.Alive() {
		if err := l.Replies.Receive(); err != nil {
			return err
		}
	}
	return nil
}

// CatchUp has the server answer all that is queued, without ending the transaction. It returns ErrSkipped if the request has failed.
func (l *Line) CatchUp() error {
	if l.Ops.Head() != nil {
		l.Send, l.CaughtUp = wire.AppendEmpty(l.Send, wire.MsgFlush), true
		if err := l.Exchange(); err != nil {
			return err
		}
	}
	if l.Txn.Skipping() {
		return ErrSkipped
	}
	return nil
}

// MakeRoom catches up if so many more bytes could block while the server writes.
func (l *Line) MakeRoom(size int) error {
	if len(l.Send)+size > MaxAhead && l.AwaitsRows() {
		return l.CatchUp()
	}
	return nil
}

// AwaitsRows reports whether the replies to the queued messages could be long.
func (l *Line) AwaitsRows() bool {
	const few = 16
	for i, o := range l.Ops.Pending() {
		if i == few || o.Kind == wire.MsgDescribe || o.Kind == wire.MsgExecute && !o.Hidden {
			return true
		}
	}
	return false
}

// IgnoreSkip returns nil in place of ErrSkipped.
func IgnoreSkip(err error) error {
	if errors.Is(err, ErrSkipped) {
		return nil
	}
	return err
}

// Lose notes why the backend is lost, unless that is known, and returns ErrLost.
func (l *Line) Lose(cause error) error {
	if l.Broken == nil {
		l.Broken = cause
	}
	return ErrLost
}

// Write leaves a failure for the next exchange to report.
func (l *Line) Write(p []byte) {
	if l.Broken == nil {
		l.Sent, l.Undecided, l.Broken = l.Bound, false, l.Conn.Write(p)
	}
}

// StopIdleTimer comes before a wait that holds back the client's statement. Any message stops the server's idle timeouts until it is next ready.
func (l *Line) StopIdleTimer() {
	if l.Broken == nil {
		l.Broken = l.Conn.Write(wire.AppendEmpty(nil, wire.MsgFlush))
	}
}

// HoldIdleTimer is StopIdleTimer for a wait that holds back a reply. restart follows it. Any loss shows at the next exchange.
func (l *Line) HoldIdleTimer() (restart func()) {
	if l.Ops.Head() != nil || l.Ops.State() != pipeline.Synced { // the server is not ready, so none runs
		return func() {}
	}
	l.StopIdleTimer()
	return func() { _ = l.Ping() }
}

// Keep copies a name out of the client's buffer, for as long as the ops live.
func (l *Line) Keep(name []byte) []byte {
	l.names = append(l.names, name...)
	return l.names[len(l.names)-len(name):]
}

// Watch calls wake if the idle backend speaks or goes. Nothing else may use it until stop has returned.
func (l *Line) Watch(wake func()) (stop func() (spoke bool)) {
	result := make(chan bool)
	go func() {
		_, _, err := l.Conn.R.Header()
		spoke := !errors.Is(err, os.ErrDeadlineExceeded)
		if spoke {
			wake()
		}
		result <- spoke
	}()
	return func() bool {
		l.Conn.SetDeadline(time.Unix(1, 0))
		defer l.Conn.SetDeadline(time.Time{})
		return <-result
	}
}
