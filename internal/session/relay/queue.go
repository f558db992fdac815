package relay

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// OwnName is that of the node's own statement and portal.
var OwnName = []byte(NewName())

// AbsentName is that of a statement that no backend has.
var AbsentName = []byte(NewName())

// NewName returns one that no client's will equal.
func NewName() string { return "pgcarpool_" + rand.Text() }

// Push notes a message that the caller has added to Send.
func (l *Line) Push(o Op) { l.Ops.Push(o) }

// Run queues a statement of the node's own among the client's messages, and hides all but its failure. It has
// a name and a portal of its own, since the client may yet use the unnamed ones.
func (l *Line) Run(sql string) { l.RunAs(sql, Hidden()) }

// RunAs is Run with another op.
func (l *Line) RunAs(sql string, o Op) { l.RunIn(OwnName, sql, o) }

// RunIn is RunAs in a given portal, which stays unless it is the node's own.
func (l *Line) RunIn(portal []byte, sql string, o Op) {
	closing := Op{Hidden: true, Begins: o.Begins}
	l.Close(wire.KindStatement, OwnName, closing) // which a failure may have left
	l.Parse(OwnName, []byte(sql), nil, o)
	l.BindAndExecute(portal, OwnName, o, nil)
	l.Close(wire.KindPortal, OwnName, closing)
	l.Close(wire.KindStatement, OwnName, closing)
}

// Execute queues a statement of the node's own, where the client has no use for the unnamed portal.
func (l *Line) Execute(sql string, o Op, args ...string) {
	l.Parse(nil, []byte(sql), nil, o)
	l.BindAndExecute(nil, nil, o, args)
}

// BindAndExecute queues both for a statement that the backend has. Arguments and results are text.
func (l *Line) BindAndExecute(portal, name []byte, o Op, args []string) {
	var mark int
	l.Send, mark = wire.Begin(l.Send, wire.MsgBind)
	l.Send = append(wire.AppendString(wire.AppendString(l.Send, portal), name), 0, 0, 0, byte(len(args)))
	for _, arg := range args {
		l.Send = append(binary.BigEndian.AppendUint32(l.Send, uint32(len(arg))), arg...)
	}
	l.Send = wire.AppendExecute(wire.End(append(l.Send, 0, 0), mark), portal, 0)
	o.Kind = wire.MsgBind
	l.Push(o)
	o.Kind = wire.MsgExecute
	l.Push(o)
}

// Fail makes the server fail at this point of the pipeline, and the client see e as the reason.
func (l *Line) Fail(e *wire.Error) {
	l.Describe(wire.KindStatement, AbsentName, Op{Hidden: true, Reason: e})
}

// Sync queues one.
func (l *Line) Sync(o Op) {
	l.Send, o.Kind = wire.AppendSync(l.Send), wire.MsgSync
	l.Push(o)
}

// Relay adds to Send a message whose body is given in parts. A long middle is written from where it is, and not copied.
func (l *Line) Relay(typ byte, head, middle []byte, tail ...byte) {
	l.Send = append(binary.BigEndian.AppendUint32(append(l.Send, typ), uint32(4+len(head)+len(middle)+len(tail))), head...)
	if len(middle) <= MaxAhead {
		l.Send = append(l.Send, middle...)
	} else {
		l.trial.state = noTrial
		l.Write(l.Send)
		l.Write(middle)
		l.Send = l.Send[:0]
	}
	l.Send = append(l.Send, tail...)
}

// Pass queues a client's message as it is.
func (l *Line) Pass(body []byte, o Op) {
	if o.Kind == wire.MsgParse {
		l.Placed(o.Name)
	}
	l.Relay(o.Kind, nil, body)
	l.Push(o)
}

// Describe queues one, of a statement or a portal.
func (l *Line) Describe(kind byte, name []byte, o Op) {
	l.Send, o.Kind = wire.AppendDescribe(l.Send, kind, name), wire.MsgDescribe
	l.Push(o)
}

// Close queues one, of a statement or a portal.
func (l *Line) Close(kind byte, name []byte, o Op) {
	if kind == wire.KindStatement && len(name) == 0 {
		l.Unnamed = nil
	}
	l.Send, o.Kind = wire.AppendClose(l.Send, kind, name), wire.MsgClose
	l.Push(o)
}

// Drop queues a hidden Close of a statement.
func (l *Line) Drop(name []byte) { l.Close(wire.KindStatement, name, Hidden()) }

// Parse queues one.
func (l *Line) Parse(name, sql []byte, params []uint32, o Op) {
	if len(name) == 0 {
		l.Unnamed = nil
	} else if o.Copies != nil {
		l.Placed(name)
	}
	l.Send, o.Kind, l.ParsedOwn = wire.AppendParse(l.Send, name, sql, params), wire.MsgParse, true
	l.Push(o)
}

// Query queues a simple one, which takes the place of the unnamed statement.
func (l *Line) Query(sql []byte, o Op) {
	l.Relay(wire.MsgQuery, nil, sql, 0)
	l.Unnamed, o.Kind = nil, wire.MsgQuery
	l.Push(o)
}

// LastExecute returns the client's Execute, if the queued messages end with one and the client's Sync.
func (l *Line) LastExecute() *Op {
	ops := l.Ops.Pending()
	n := len(ops)
	if n < 2 || ops[n-1].Kind != wire.MsgSync || ops[n-1].Hidden || ops[n-2].Kind != wire.MsgExecute || ops[n-2].Hidden {
		return nil
	}
	return &ops[n-2]
}

// TakeBackSync removes that Sync.
func (l *Line) TakeBackSync() {
	l.Send = l.Send[:len(l.Send)-wire.HeaderLen]
	l.Ops.Pop()
}
