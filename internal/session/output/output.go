// Package output holds a backend's replies until its client may have them, and streams those that are too large to hold.
//
// Some drivers take a statement's success for its commit. So a success is held back while that may be under way or in doubt.
package output

import (
	"io"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// Chunk is about the size of the pieces in which replies go to the client.
const Chunk = 32 << 10

// Queue stays with one backend.
type Queue struct {
	Line    *relay.Line
	Request *flight.Request
	InDoubt func() bool // reports that something has been committed that may not be durable

	// Of whoever has the backend.
	Pending *[]byte // whole messages
	Client  Client

	Completed bool // the last reply has ended a statement
}

// Client is where replies go.
type Client interface {
	io.Writer
	// Flush writes all that is pending, once what that tells of is durable.
	Flush() error
}

// Add takes a reply other than an error or a notice.
func (q *Queue) Add(typ byte, body []byte) {
	*q.Pending, q.Completed = wire.Append(*q.Pending, typ, body), slices.Contains(flight.Successes, typ)
}

// Pass comes before a wait for the next reply, and sends what may leave.
func (q *Queue) Pass() error {
	if q.isDue() {
		return q.Client.Flush()
	}
	// The notices of a lone insert that is still running.
	l, r := q.Line, q.Request
	if !r.IsLone() || r.Noticed == 0 || l.Ops.Head().Kind != wire.MsgExecute || len(l.Conn.R.Buffered()) > 0 || hasSuccess(*q.Pending) {
		return nil
	}
	return flushFirst(q.Pending, q.Client, r.Noticed)
}

func (q *Queue) isDue() bool {
	o, r, full := q.Line.Ops.Head(), q.Request, len(*q.Pending) >= Chunk
	switch {
	case o.Hidden || q.Completed && pipeline.EndsInReady(o.Kind):
		return false
	case o.Kind == wire.MsgSync && !r.Executed && r.Stop == flight.Unstopped: // a loss may yet take the place of its ParseComplete
		return full
	case r.IsLone():
		return full && o.Kind == wire.MsgExecute
	}
	return full || !q.Completed && len(q.Line.Conn.R.Buffered()) == 0 && !q.InDoubt()
}

// FlushAheadOfSync is Flush for a client that may yet send its Sync. The server would keep a success back until a Flush,
// an error or the commit.
func FlushAheadOfSync(pending *[]byte, to Client) error {
	out := *pending
	if !hasSuccess(out) {
		return to.Flush()
	} else if len(out) < Chunk {
		return nil
	}
	if n := len(flight.Trim(out, flight.Successes...)); len(out)-n < Chunk {
		return flushFirst(pending, to, n)
	}
	return to.Flush()
}

// flushFirst sends so many bytes.
func flushFirst(pending *[]byte, to Client, n int) error {
	rest := slices.Clone((*pending)[n:])
	*pending = (*pending)[:n]
	err := to.Flush()
	*pending = append(*pending, rest...)
	return err
}

func hasSuccess(out []byte) bool { return len(flight.BeforeSuccess(out)) < len(out) }
