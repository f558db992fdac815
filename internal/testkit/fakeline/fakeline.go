// Package fakeline gives tests a relay.Line with no server behind it.
package fakeline

import (
	"net"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/interrupt"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/txn"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Server answers each message with success and no rows, unless a test says otherwise. No transaction block is ever open.
type Server struct {
	net.Conn
	Line relay.Line

	Rows   map[string][][]string // for each query of the node's own that has the key in its text
	Errors map[string]string     // likewise, an SQLSTATE
	Fields []wire.Field          // of each statement that is described
	Undoes func(o *relay.Op, failed bool)

	Texts []string    // that it has been given to parse or run
	Told  *wire.Error // the last error that the client has got

	unread [][]byte // each with its type ahead
	parsed string
}

// New returns a Server whose Line is ready for use.
func New(reach *plain.State) *Server {
	s := &Server{Rows: map[string][][]string{}, Errors: map[string]string{}, Undoes: func(*relay.Op, bool) {}}
	s.Line = relay.Line{Conn: backend.Over(s), Reach: reach, Placed: func([]byte) {}, Sent: true, MayCommit: func() bool { return true }}
	s.Line.Client = relay.Client{Txn: new(txn.State), Signals: new(interrupt.Signals), Replies: s}
	return s
}

// Count returns how many of the Texts have a part.
func (s *Server) Count(part string) (n int) {
	for _, text := range s.Texts {
		if strings.Contains(text, part) {
			n++
		}
	}
	return n
}

// Sync ends a request, and returns the client's error, if there is one.
func (s *Server) Sync() *wire.Error {
	s.Line.Sync(relay.Op{})
	if err := s.Line.Exchange(); err != nil {
		panic(err)
	}
	told := s.Told
	s.Told, s.Line.Bound = nil, false
	s.Line.Txn.SetSkipping(false)
	return told
}

func (s *Server) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		typ, body, next, _ := wire.Cut(rest)
		if rest = next; typ != wire.MsgFlush {
			s.unread = append(s.unread, slices.Concat([]byte{typ}, body))
		}
	}
	return len(p), nil
}

// Await answers the next message.
func (s *Server) Await() error {
	l := &s.Line
	o := l.Ops.Head()
	for s.unread[0][0] != o.Kind { // an error has skipped it
		s.unread = s.unread[1:]
	}
	fields := strings.Split(string(s.unread[0][1:]), "\x00")
	s.unread, l.Sent = s.unread[1:], true
	reply := map[byte]byte{
		wire.MsgParse: wire.MsgParseComplete, wire.MsgBind: wire.MsgBindComplete, wire.MsgClose: wire.MsgCloseComplete, wire.MsgDescribe: wire.MsgNoData,
		wire.MsgExecute: wire.MsgCommandComplete, wire.MsgSync: wire.MsgReadyForQuery, wire.MsgQuery: wire.MsgReadyForQuery,
	}[o.Kind]
	failure := o.Reason
	switch o.Kind {
	case wire.MsgParse:
		failure = s.take(fields[1])
	case wire.MsgQuery:
		failure = s.take(fields[0])
	case wire.MsgDescribe:
		l.Answer.Fields, l.Answer.Typed = s.Fields, true
	}
	if failure != nil {
		if s.fail(o, failure); o.Kind != wire.MsgQuery {
			return nil
		}
	} else if o.Asked && (o.Kind == wire.MsgQuery || o.Kind == wire.MsgExecute) {
		l.Answer.Rows = append(l.Answer.Rows, find(s.Rows, s.parsed)...)
	}
	_, err := l.Ops.Reply(reply)
	return err
}

func (s *Server) take(text string) *wire.Error {
	s.parsed, s.Texts = text, append(s.Texts, text)
	if code := find(s.Errors, text); code != "" {
		return wire.Errorf(code, "as the test has asked")
	}
	return nil
}

func find[V any](byPart map[string]V, text string) (none V) {
	for part, value := range byPart {
		if strings.Contains(text, part) {
			return value
		}
	}
	return none
}

func (s *Server) fail(o *relay.Op, e *wire.Error) {
	if o.Asked {
		s.Line.Answer.Err = e
	} else {
		s.Refuse(e)
	}
	s.Line.Ops.Fail(s.Undo)
}

// Receive, Undo and Refuse complete relay.Replies.
func (s *Server) Receive() error { return s.Await() }

// Undo calls Undoes.
func (s *Server) Undo(o *relay.Op, failed bool) { s.Undoes(o, failed) }

// Refuse fails the client's request.
func (s *Server) Refuse(e *wire.Error) {
	s.Told = e
	s.Line.Txn.SetSkipping(true)
}
