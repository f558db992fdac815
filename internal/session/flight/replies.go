package flight

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/signal"
)

// These edit out, the whole messages that the client has yet to be sent, into what a direct client would get.

// Successes are the replies that end a statement which has not failed.
var Successes = []byte{wire.MsgCommandComplete, wire.MsgPortalSuspended, wire.MsgFunctionCallResponse}

// BeforeSuccess cuts out off at the first end of a statement.
func BeforeSuccess(out []byte) []byte {
	for rest := out; len(rest) > 0; {
		typ, _, next, _ := wire.Cut(rest)
		if slices.Contains(Successes, typ) {
			return out[:len(out)-len(rest)]
		}
		rest = next
	}
	return out
}

// Trim cuts the messages of the given types off the end of out.
func Trim(out []byte, types ...byte) []byte {
	keep := 0
	for rest := out; len(rest) > 0; {
		var typ byte
		if typ, _, rest, _ = wire.Cut(rest); !slices.Contains(types, typ) {
			keep = len(out) - len(rest)
		}
	}
	return out[:keep]
}

// AppendOwed acknowledges the messages before the statement of a lost request. A driver may take an error that comes
// before BindComplete for a stale statement.
func AppendOwed(out []byte, ops []relay.Op) []byte {
	for _, o := range ops {
		switch {
		case o.Hidden:
		case o.Kind == wire.MsgParse:
			out = wire.AppendEmpty(out, wire.MsgParseComplete)
		case o.Kind == wire.MsgClose:
			out = wire.AppendEmpty(out, wire.MsgCloseComplete)
		case o.Kind == wire.MsgBind:
			out = wire.AppendEmpty(out, wire.MsgBindComplete)
		case o.Kind == wire.MsgSync: // a request that only prepares gets an error in place of ParseComplete, never behind it
			return Trim(out, wire.MsgParseComplete)
		default:
			return out
		}
	}
	return out
}

// AppendError appends the server's error for a message, as e and as its body. inResult says that the statement has run,
// and its rows could not be sent.
func (r *Request) AppendError(out []byte, o *relay.Op, e *wire.Error, body []byte, inResult bool) []byte {
	if r.Converted() { // a simple Query is not complete before its commit
		out = Trim(out, wire.MsgCommandComplete)
	} else if outrunsText(o) {
		out = out[:r.startOfLast(out, wire.MsgCommandComplete)]
	}
	if r.Lone == LoneQuery && !inResult { // and describes no rows of an insert if it has none
		out = Trim(out, wire.MsgRowDescription)
	}
	if o.Reason != nil && e.Code == "26000" {
		return o.Reason.Append(out)
	} else if o.Stmt != nil && o.Stmt.Signal != nil && e.Code == signal.CodeRefused {
		return signal.Denied().Append(out)
	}
	if o.Edited != nil {
		body = carry.EditPosition(body, o.Edited.Origin)
	}
	if o.Copies != nil && (e.Code == wire.CodeLockTimeout || e.Code == wire.CodeDeadlock) { // a server that keeps the statement locks its tables without parsing
		body = carry.EditPosition(body, func(int) int { return 0 })
	} else if o.Shift != 0 {
		body = carry.EditPosition(body, func(position int) int { return position + int(o.Shift) })
	}
	return wire.Append(out, wire.MsgErrorResponse, body)
}

// InsertNotice adds one that came while o was unanswered, which may be nil. It reports whether a direct client
// would get the notice behind all that is in out.
func (r *Request) InsertNotice(out []byte, o *relay.Op, body []byte) (_ []byte, follows bool) {
	at := len(out)
	if r.Converted() || outrunsText(o) { // a simple Query's tag follows its commit
		at = r.startOfLast(out, wire.MsgCommandComplete)
	}
	follows = at == len(out) && r.Lone != LoneQuery
	if at == len(out) && r.Lone == LoneQuery { // and it describes its rows only once it has run
		at = r.startOfLast(out, wire.MsgRowDescription)
	}
	last := slices.Clone(out[at:])
	out = wire.Append(out[:at], wire.MsgNoticeResponse, body)
	r.Noticed = len(out)
	return append(out, last...), follows
}

// HoldsTag reports whether an error for o would take the place of the tag of a Query that has come as far as its commit.
func (r *Request) HoldsTag(o *relay.Op) bool {
	return r.Converted() && o.Kind == wire.MsgSync || outrunsText(o)
}

// outrunsText reports whether a Query has had its last tag early, since a statement of the session's own stands between that and the commit.
func outrunsText(o *relay.Op) bool {
	return o != nil && o.Swallows > 0 && o.Done == o.Stmt.Summary.Count
}

// startOfLast returns where the last reply begins if it is of the given type, or else where it ends.
func (r *Request) startOfLast(out []byte, typ byte) int {
	for rest := out[r.Noticed:]; len(rest) > 0; {
		found, _, next, _ := wire.Cut(rest)
		if len(next) == 0 && found == typ {
			return len(out) - len(rest)
		}
		rest = next
	}
	return len(out)
}
