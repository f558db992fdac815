package request

import (
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// AppendAcks appends the replies that come before a result. Without a description it stops where the first one would go.
// formats are those of the request's Bind.
func (r *Request) AppendAcks(out []byte, desc *merge.Description, formats wire.Formats) []byte {
	if r.Parses {
		out = wire.AppendEmpty(out, wire.MsgParseComplete)
	}
	if r.DescribeStatement {
		if desc == nil {
			return out
		}
		out = wire.AppendRowDescription(wire.AppendParameterDescription(out, desc.Params), desc.Fields, nil)
	}
	if r.Binds {
		out = wire.AppendEmpty(out, wire.MsgBindComplete)
	}
	if r.DescribePortal && desc != nil && formats.Fits(len(desc.Fields)) {
		out = wire.AppendRowDescription(out, desc.Fields, formats)
	}
	return out
}

// AppendResult appends the replies to one statement. Its rows are whole messages.
func (r *Request) AppendResult(out []byte, desc *merge.Description, rows []byte, tag string) []byte {
	if r.Simple && desc != nil && desc.Fields != nil {
		out = wire.AppendRowDescription(out, desc.Fields, nil)
	}
	for rest, left := rows, r.MaxRows; left > 0 && len(rest) > 0; left-- {
		if _, _, rest, _ = wire.Cut(rest); left == 1 {
			return wire.AppendEmpty(append(out, rows[:len(rows)-len(rest)]...), wire.MsgPortalSuspended)
		}
	}
	return wire.AppendCommandComplete(append(out, rows...), tag)
}

const voidOID = 2278

func oneColumn(name string, oid uint32, size int16) *merge.Description {
	return &merge.Description{Fields: []wire.Field{{Name: name, Type: oid, Size: size, Modifier: -1}}}
}

// NoResult describes a statement that has no parameter and returns no row. It is never changed.
var NoResult = &merge.Description{}

// builtins has the result and the tag of each statement that a session can answer from its own state.
var builtins = map[classify.Verb]struct {
	result *merge.Description
	tag    string
}{
	classify.Ping:          {oneColumn("?column?", pgtype.Int4OID, 4), "SELECT 1"},
	classify.UnlockAll:     {oneColumn("pg_advisory_unlock_all", voidOID, 4), "SELECT 1"},
	classify.CloseAll:      {NoResult, "CLOSE CURSOR ALL"},
	classify.ResetAll:      {NoResult, "RESET"},
	classify.DefaultMode:   {NoResult, "SET"},
	classify.DiscardAll:    {NoResult, "DISCARD ALL"},
	classify.Deallocate:    {NoResult, "DEALLOCATE"},
	classify.DeallocateAll: {NoResult, "DEALLOCATE ALL"},
	classify.Begin:         {NoResult, "BEGIN"},
	classify.Start:         {NoResult, "START TRANSACTION"},
	classify.Listen:        {NoResult, "LISTEN"},
	classify.Unlisten:      {NoResult, "UNLISTEN"},
	classify.UnlistenAll:   {NoResult, "UNLISTEN"},
}

// Builtin returns the description of a built-in statement, which must not be changed, or nil for any other.
func Builtin(verb classify.Verb) *merge.Description { return builtins[verb].result }

// AppendBuiltin appends the replies to a built-in statement.
func (r *Request) AppendBuiltin(out []byte, verb classify.Verb, formats wire.Formats) []byte {
	var message [48]byte
	var row []byte
	builtin := builtins[verb]
	switch fields := builtin.result.Fields; {
	case fields == nil:
	case fields[0].Type == voidOID:
		row = wire.AppendDataRow(message[:0], [][]byte{{}})
	case r.Binds && formats.At(0) == wire.Binary: // SELECT 1
		row = wire.AppendDataRow(message[:0], [][]byte{{0, 0, 0, 1}})
	default:
		row = wire.AppendDataRow(message[:0], [][]byte{{'1'}})
	}
	return r.AppendResult(out, builtin.result, row, builtin.tag)
}
