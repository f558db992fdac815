package relay

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Op is a message that the server has yet to answer.
type Op struct {
	Kind      byte // the message's first byte
	Hidden    bool // the node's own: the client sees none of its replies, except an error
	Asked     bool // nor that, which goes to Line.Answer with any rows
	Notices   bool // it is hidden, but its notices are the client's
	Scrubs    bool // it is part of a scrub
	Begins    bool // it goes ahead of the first message: the BEGIN that the client has been answered for, or what forgets leftovers
	Learns    bool // a Describe that fills in its statement's description
	Trails    bool // it stands just ahead of the client's Sync
	Splits    bool // it is one statement outside a block, where a procedure and some DDL commit by themselves
	Guards    bool // it is part of the guard of a Trial
	Refreshes bool // its row has the settings by which texts are parsed

	Shift int32 // the characters that the client had ahead of the text, which an error's position must count

	Stmt     *prepared.Statement
	Binds    *prepared.Statement // of a client's Bind
	Copies   *prepared.Statement // of which the backend has no sound copy unless this op succeeds
	Name     []byte              // the client's name for a statement, if this op changes what that stands for
	Portal   []byte              // of a Bind
	Replaced *prepared.Statement // what the client's name, or that portal, stood for before
	Reason   *wire.Error         // replaces the server's error
	Edited   *carry.Edited       // how the text differs from the client's
	Swallows int                 // so many of the Query's next statements are ones that the node has added
	Takes    func(row []string)  // gets its row, in place of Line.Answer
	Undone   func()              // takes back what queuing it has changed, if it fails or is skipped
	Done     int                 // statements of a Query that have completed
}

// Type makes Op a pipeline.Message.
func (o Op) Type() byte { return o.Kind }

// Hidden returns the op of a message of the node's own, whose failure is that of the client's request.
func Hidden() Op { return Op{Hidden: true} }

// Asked returns the op of a message whose rows and failure go to Line.Answer.
func Asked() Op { return Op{Hidden: true, Asked: true} }

// Answer gathers the replies to ops that are asked or learn.
type Answer struct {
	Rows   [][]string
	Params []uint32
	Typed  bool // Params has come, even if empty
	Fields []wire.Field
	Err    *wire.Error
}

// Add takes a reply to a hidden op.
func (a *Answer) Add(o *Op, typ byte, body []byte) (err error) {
	switch {
	case o.Learns && typ == wire.MsgParameterDescription:
		a.Fields, a.Typed = nil, true
		a.Params, err = wire.DecodeParameterDescription(body)
	case o.Learns && typ == wire.MsgRowDescription:
		a.Fields, err = wire.DecodeRowDescription(body)
	case o.Takes != nil && typ == wire.MsgDataRow:
		var row []string
		row, err = backend.TextRow(body)
		o.Takes(row)
	case o.Asked && typ == wire.MsgDataRow:
		var row []string
		row, err = backend.TextRow(body)
		a.Rows = append(a.Rows, row)
	}
	return err
}
