// Package request reads ahead in a client's unread messages, and writes the replies to a request that needs no server.
// It does no I/O.
package request

import (
	"bytes"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Request is a whole transaction of one statement, or the preparing of one: a simple Query, or
//
//	[Parse] [Describe statement] [Bind [Describe portal] Execute [Close] [Close] [Flush]] Sync
//
// Without a Bind it may end in Flush. Inside a block it needs no Sync, since the node answers only what nests or ends that.
// It stays in the read buffer until it has been answered, so that it can still be passed to a backend as it came.
type Request struct {
	Size              int // of all its messages
	Simple            bool
	Parses            bool
	DescribeStatement bool
	Binds             bool
	DescribePortal    bool
	MaxRows           int32
	Closes            int  // how many Closes follow the Execute
	ClosesStatement   bool // one is of its statement
	ClosesPortal      bool // one is of the unnamed portal
	Syncs             bool
	Continues         bool // another statement follows in place of its Sync
	Returned          bool // its answer has a merged row's values
}

// Runs reports whether it runs its statement, and does not only prepare it.
func (r *Request) Runs() bool { return r.Simple || r.Binds }

// Extent is how far an extended request reaches in the input.
type Extent struct {
	End       int  // zero if the messages are no Request
	Continues bool // another statement follows in place of its Sync
	Partial   bool // the message at End has yet to arrive whole
	Executed  bool // and an Execute has come before it
}

// Measure finds the end of the extended request at an offset into the input.
func Measure(input []byte, start int, inBlock bool) Extent {
	const sequence = "PDBDECC" // by the messages' types
	for at, order, executed := start, sequence, false; ; {
		typ, _, rest, whole := wire.Cut(input[at:])
		if !whole {
			return Extent{End: at, Partial: true, Executed: executed}
		}
		end, place := len(input)-len(rest), strings.IndexByte(order, typ)
		switch {
		case typ == wire.MsgFlush && overtakesFlush(rest, executed, inBlock):
		case typ == wire.MsgSync, typ == wire.MsgFlush:
			return Extent{End: end}
		case place < 0 && executed && (inBlock || typ == wire.MsgParse || typ == wire.MsgBind):
			return Extent{End: at, Continues: !inBlock}
		case place < 0, typ == wire.MsgClose && !executed:
			return Extent{}
		default:
			order, executed = order[place+1:], executed || typ == wire.MsgExecute
		}
		at = end
	}
}

// overtakesFlush reports whether the message behind a Flush shows that the client waits only for its statement's end.
func overtakesFlush(next Unread, executed, inBlock bool) bool {
	if executed {
		return next.Starts(wire.MsgSync)
	}
	return next.Starts(wire.MsgExecute) && !inBlock
}

// Decode reads measured messages into r, parse and bind. It reports whether they are a request about one statement.
func (r *Request) Decode(messages []byte, parse *wire.Parse, bind *wire.Bind, inBlock bool) bool {
	var execute wire.Execute
	var target wire.Target
	executes, ok := false, true
	for rest := messages; ok && len(rest) > 0; {
		var typ byte
		var body []byte
		switch typ, body, rest, _ = wire.Cut(rest); {
		case typ == wire.MsgParse:
			r.Parses, ok = true, parse.Decode(body) == nil
		case typ == wire.MsgBind:
			r.Binds, ok = true, bind.Decode(body) == nil && (!r.Parses || bytes.Equal(bind.Statement, parse.Name))
		case typ == wire.MsgDescribe && r.Binds:
			r.DescribePortal = true
			ok = target.Decode(body) == nil && target.Kind == wire.KindPortal && bytes.Equal(target.Name, bind.Portal)
		case typ == wire.MsgDescribe:
			ok = !r.DescribeStatement && target.Decode(body) == nil && target.Kind == wire.KindStatement &&
				bytes.Equal(target.Name, parse.Name)
			r.DescribeStatement = true
		case typ == wire.MsgExecute:
			executes, ok = true, r.Binds && execute.Decode(body) == nil && bytes.Equal(execute.Portal, bind.Portal)
		case typ == wire.MsgClose:
			ok = target.Decode(body) == nil && (target.Kind == wire.KindPortal ||
				target.Kind == wire.KindStatement && bytes.Equal(target.Name, bind.Statement))
			r.Closes, r.ClosesStatement = r.Closes+1, r.ClosesStatement || target.Kind == wire.KindStatement
			r.ClosesPortal = r.ClosesPortal || target.Kind == wire.KindPortal && len(target.Name) == 0
		default:
			r.Syncs, ok = typ == wire.MsgSync, len(body) == 0
		}
	}
	r.MaxRows = execute.MaxRows
	return ok && r.Binds == executes && (!r.Binds || r.Syncs || r.Continues || inBlock)
}
