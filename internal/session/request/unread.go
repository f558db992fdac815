package request

import (
	"bytes"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Unread is input that has arrived and has not been served. It starts with a message, and may end within one.
type Unread []byte

// Starts reports whether the next message is known to be of the given type.
func (u Unread) Starts(typ byte) bool { return len(u) > 0 && u[0] == typ }

// Syncs reports whether the next message is a Sync, and has arrived whole.
func (u Unread) Syncs() bool {
	typ, body, _, whole := wire.Cut(u)
	return whole && typ == wire.MsgSync && len(body) == 0
}

// ClosesAndSyncs reports whether the next two are a Close and such a Sync.
func (u Unread) ClosesAndSyncs() bool {
	typ, _, rest, whole := wire.Cut(u)
	return whole && typ == wire.MsgClose && Unread(rest).Syncs()
}

// Binds reports whether the next message has arrived whole, and is a Bind of the named statement.
func (u Unread) Binds(statement []byte) bool {
	typ, body, _, whole := wire.Cut(u)
	return whole && typ == wire.MsgBind && bytes.Equal(secondString(body), statement)
}

// FirstBind decodes the first Bind ahead of the next Sync, and reports whether one has arrived.
func (u Unread) FirstBind(bind *wire.Bind) bool {
	for typ, body, rest, whole := wire.Cut(u); whole && typ != wire.MsgSync; typ, body, rest, whole = wire.Cut(rest) {
		if typ == wire.MsgBind && bind.Decode(body) == nil {
			return true
		}
	}
	return false
}

// BehindExecute returns the message that follows the request's next Execute, if that has arrived. Otherwise typ is zero.
func (u Unread) BehindExecute() (typ byte, body []byte) {
	executed := false
	for typ, body, rest, whole := wire.Cut(u); whole && typ != wire.MsgSync; typ, body, rest, whole = wire.Cut(rest) {
		if executed {
			return typ, body
		}
		executed = typ == wire.MsgExecute
	}
	return 0, nil
}

// LastSQL returns the last text, or else that of the first statement which is bound, as sqlOf gives it. The message
// need not be whole, and other bytes may follow the text.
func (u Unread) LastSQL(sqlOf func(statement []byte) []byte) (sql []byte) {
	for rest, whole := []byte(u), true; whole && len(rest) > wire.HeaderLen; _, _, rest, whole = wire.Cut(rest) {
		switch body := rest[wire.HeaderLen:]; {
		case rest[0] == wire.MsgQuery:
			sql = body
		case rest[0] == wire.MsgParse:
			_, sql, _ = bytes.Cut(body, []byte{0})
		case rest[0] == wire.MsgBind && sql == nil:
			sql = sqlOf(secondString(body))
		}
	}
	return sql
}

// IsSimple reports whether a message is a whole request, which needs no Sync.
func IsSimple(typ byte) bool { return typ == wire.MsgQuery || typ == wire.MsgFunctionCall }

func secondString(body []byte) []byte {
	_, rest, _ := bytes.Cut(body, []byte{0})
	second, _, _ := bytes.Cut(rest, []byte{0})
	return second
}

// RunsAndEnds reports whether all that follows the Bind of a portal has arrived, and only describes, executes and closes that before its Sync.
func (u Unread) RunsAndEnds(portal []byte) bool {
	const most = 512 // bytes
	e := Measure(u, 0, false)
	if e.End == 0 || e.End > most || e.Partial || e.Continues || u.Starts(wire.MsgParse) || u.Starts(wire.MsgBind) {
		return false
	}
	var execute wire.Execute
	executes := false
	for typ, body, rest, whole := wire.Cut(u[:e.End]); whole; typ, body, rest, whole = wire.Cut(rest) {
		switch typ {
		case wire.MsgExecute:
			executes = execute.Decode(body) == nil && bytes.Equal(execute.Portal, portal)
		case wire.MsgSync:
			return executes
		case wire.MsgDescribe, wire.MsgClose:
			if len(body) == 0 || body[0] != wire.KindPortal {
				return false
			}
		default:
			return false
		}
	}
	return false
}

// EndsAfter takes the type of a Parse or a Bind that has just been read. It reports whether the rest of that request has arrived and
// is about the same statement, which it either runs whole or does not bind.
func (u Unread) EndsAfter(first byte) (ends, executes bool) {
	var types []byte
	for typ, _, rest, whole := wire.Cut(u); whole && len(types) < 8; typ, _, rest, whole = wire.Cut(rest) {
		if typ == wire.MsgSync {
			all := string(first) + string(types)
			return all == "P" || all == "PBE" || all == "BE", strings.HasSuffix(all, "E")
		} else if typ != wire.MsgDescribe {
			types = append(types, typ)
		}
	}
	return false, false
}
