package session

import (
	"bytes"
	"slices"

	"pgcarpool/internal/wire"
)

// failure handles an ErrorResponse.
func (s *session) failure(o *op, body []byte) error {
	l := s.link
	e := wire.DecodeError(body)
	switch {
	case o == nil || e.Fatal():
		return l.lose(e)
	case o.asked:
		l.answer.err = e
		if o.lends && e.Class() != "42" { // such as a timeout; the statement's absence is no sign of a DEALLOCATE
			l.lentAll = false
		}
	case o.hidden && o.typ == wire.MsgQuery: // the set-up; what follows it would see the last client's state
		return l.lose(e)
	default:
		l.failed = true
		l.channel.failed = true
		if slices.ContainsFunc(l.ops[:l.head+1], func(o op) bool { return o.typ == wire.MsgExecute && !o.hidden }) {
			l.faultCode = e.Code
		}
		s.relayError(o, e, body)
	}
	if o.endsInReady() {
		return nil
	}
	s.skipping = true
	s.skipToSyncOp(true)
	return nil
}

// skipToSyncOp drops the ops that the server skips after an error, which may be that of the first.
func (s *session) skipToSyncOp(firstFailed bool) {
	l := s.link
	end := l.head
	for end < len(l.ops) && l.ops[end].typ != wire.MsgSync {
		end++
	}
	for i := end - 1; i >= l.head; i-- {
		s.undo(&l.ops[i], firstFailed && i == l.head)
	}
	l.head = end
}

func (s *session) relayError(o *op, e *wire.Error, body []byte) {
	l := s.link
	if l.simple { // a simple Query is not complete before its commit, and describes no rows if it has none
		s.out = trimReplies(trimReplies(s.out, wire.MsgCommandComplete), wire.MsgRowDescription)
	}
	if o.reason != nil && e.Code == "26000" {
		s.out = o.reason.Append(s.out)
		return
	}
	if o.hidden && o.typ == wire.MsgParse && o.lends { // its text is not that of the client's message
		body = editPosition(body, func(int) int { return 0 })
	}
	if o.edited != nil {
		body = editPosition(body, o.edited.origin)
	}
	if bytes.HasPrefix(o.alias, []byte(namePrefix)) {
		// A function has deallocated our statements.
		l.spoiled = l.spoiled || e.Code == "26000" && string(o.alias) != absentName
		body = bytes.ReplaceAll(body, o.alias, o.name)
	}
	s.out = wire.Append(s.out, wire.MsgErrorResponse, body)
}

// trimReplies cuts the messages of the given types off the end of out.
func trimReplies(out []byte, types ...byte) []byte {
	keep := 0
	for rest := out; len(rest) > 0; {
		var typ byte
		if typ, _, rest, _ = wire.Cut(rest); !slices.Contains(types, typ) {
			keep = len(out) - len(rest)
		}
	}
	return out[:keep]
}
