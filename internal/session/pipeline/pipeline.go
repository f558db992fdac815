// Package pipeline matches a server's replies to the messages that it has been sent. It does no I/O.
//
// The protocol fixes which reply ends each message. So a Queue knows whose each reply is, when the server has no
// more to say, and which messages the server skips after an error.
package pipeline

import (
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// State is where the server is after the replies so far.
type State uint8

// The states.
const (
	Synced   State = iota // its last word was ReadyForQuery. Any other reply leads to Unsynced
	Unsynced              // it has answered messages that no Sync has followed. An error leads to Skipping
	Skipping              // it drops all messages until a Sync, whose answer leads to Synced
)

// Message is what the sender remembers of a message.
type Message interface {
	// Type returns the message's first byte.
	Type() byte
}

// Queue holds the messages that the server has yet to answer. Its zero value is empty.
type Queue[M Message] struct {
	state    State
	messages []M
	head     int // the next to be answered
}

// State returns where the server is.
func (q *Queue[M]) State() State { return q.state }

// Push adds a message that is about to be sent.
func (q *Queue[M]) Push(m M) { q.messages = append(q.messages, m) }

// Pop takes back the last message, which must not have been sent.
func (q *Queue[M]) Pop() { q.messages = q.messages[:len(q.messages)-1] }

// DropPending takes back all that are unanswered, which the server must have forgotten.
func (q *Queue[M]) DropPending() { q.messages = q.messages[:q.head] }

// Pending returns the unanswered messages, oldest first.
func (q *Queue[M]) Pending() []M { return q.messages[q.head:] }

// Head returns the message that the next reply belongs to, or nil.
func (q *Queue[M]) Head() *M {
	if q.head == len(q.messages) {
		return nil
	}
	return &q.messages[q.head]
}

// Clear frees the answered messages of a Queue that has no others.
func (q *Queue[M]) Clear() {
	clear(q.messages)
	q.messages, q.head = q.messages[:0], 0
}

// EndsInReady reports whether a type of message is answered by ReadyForQuery.
func EndsInReady(typ byte) bool {
	return typ == wire.MsgSync || typ == wire.MsgQuery || typ == wire.MsgFunctionCall
}

// Reply takes a reply other than an error, a notice, a notification or a parameter, and reports whether that ends
// the head. An error means that the server is not where it should be.
func (q *Queue[M]) Reply(typ byte) (ends bool, err error) {
	head := q.Head()
	if head == nil {
		return false, fmt.Errorf("unexpected message %q", typ)
	}
	sent := (*head).Type()
	ends, fits := answers(sent, typ)
	switch {
	case !fits:
		return false, fmt.Errorf("unexpected answer %q to message %q", typ, sent)
	case !ends:
		return false, nil
	case typ == wire.MsgReadyForQuery:
		q.state = Synced
	default:
		q.state = Unsynced
	}
	q.head++
	return true, nil
}

// answers reports whether a reply is the last to a message, and whether it can come at all.
func answers(sent, reply byte) (ends, fits bool) {
	switch sent {
	case wire.MsgParse:
		return true, reply == wire.MsgParseComplete
	case wire.MsgBind:
		return true, reply == wire.MsgBindComplete
	case wire.MsgClose:
		return true, reply == wire.MsgCloseComplete
	case wire.MsgSync:
		return true, reply == wire.MsgReadyForQuery
	case wire.MsgDescribe:
		ends = reply == wire.MsgRowDescription || reply == wire.MsgNoData
		return ends, ends || reply == wire.MsgParameterDescription
	case wire.MsgExecute:
		ends = reply == wire.MsgCommandComplete || reply == wire.MsgEmptyQueryResponse || reply == wire.MsgPortalSuspended
		return ends, reply != wire.MsgReadyForQuery
	}
	return reply == wire.MsgReadyForQuery, true
}

// Fail takes an ErrorResponse to the head. Unless a ReadyForQuery will end that, the server skips to the next Sync:
// undo is then called for the head and each skipped message, last first.
func (q *Queue[M]) Fail(undo func(m *M, failed bool)) {
	if !EndsInReady((*q.Head()).Type()) {
		q.state = Skipping
		q.drop(undo, q.head)
	}
}

// Skip is for messages pushed since an error: it calls undo for those that the server will drop.
func (q *Queue[M]) Skip(undo func(m *M, failed bool)) {
	if q.state == Skipping {
		q.drop(undo, -1)
	}
}

func (q *Queue[M]) drop(undo func(m *M, failed bool), failed int) {
	end := q.head
	for end < len(q.messages) && q.messages[end].Type() != wire.MsgSync {
		end++
	}
	for i := end - 1; i >= q.head; i-- {
		undo(&q.messages[i], i == failed)
	}
	q.head = end
}
