package flush

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/plan"
	"pgcarpool/internal/value"
	"pgcarpool/internal/wire"
)

// Bulk holds the statements of a flush by COPY. Such a flush takes two round
// trips in one transaction: the prelude draws the IDs and tests the guards, and
// then the rows that passed are copied, with the table's check and the Sync behind them.
type Bulk struct {
	copy    Statement
	prelude Statement // its SQL may be empty
	reads   []bool
}

// NewBulk returns the Bulk for a plan with the given guards, or nil if it cannot be copied.
func NewBulk(p *plan.Plan, guards plan.Guards) *Bulk {
	// A prelude must lock no rows, or a node that stops after it would keep them locked.
	if p.Copy == nil || p.InSQL(guards)&(plan.GuardUnique|plan.GuardLockedParents) != 0 {
		return nil
	}
	sql, reads := p.Prelude(guards)
	return &Bulk{copy: Statement{SQL: p.Copy.SQL}, prelude: Statement{SQL: sql, Params: p.Params()}, reads: reads}
}

// Copyable reports whether all of the row's values have a binary form.
func (r *Row) Copyable(p *plan.Plan) bool {
	for i, cell := range r.Cells {
		if cell.Bytes != nil && cell.Format == wire.Text && p.Slots[i].Type.Carrier() != value.AsText {
			return false
		}
	}
	return true
}

// encodeCopy runs the prelude, and writes the rest of the flush to b.out. It
// returns how many rows that copies, and has set what becomes of each.
func (b *Backend) encodeCopy(job *Job, check *prepared) (int, error) {
	copyIn, err := b.prepare(&job.Bulk.copy)
	if err != nil {
		return 0, err
	}
	prelude := copyIn
	if job.Bulk.prelude.SQL != "" {
		if prelude, err = b.prepare(&job.Bulk.prelude); err != nil {
			return 0, err
		}
	}
	job.reset(Stored)
	if prelude != copyIn {
		if err := b.runPrelude(job, prelude); err != nil {
			return 0, err
		}
	}

	out, mark := wire.Begin(appendCall(b.out[:0], copyIn), wire.MsgCopyData)
	out = append(out, "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"...)
	copied := 0
	for _, row := range job.Rows {
		if row.Fate == Stored {
			out = appendCopyRow(out, job, row)
			copied++
		}
	}
	out = wire.AppendEmpty(wire.End(appendInt16(out, -1), mark), wire.MsgCopyDone)
	b.out = wire.AppendSync(appendCall(out, check, check.stamp))
	return copied, nil
}

// runPrelude leaves the transaction open, unless it fails.
func (b *Backend) runPrelude(job *Job, prelude *prepared) error {
	out := appendRound(b.out[:0], job, prelude, 0, len(job.Rows))
	b.out = wire.AppendEmpty(wire.AppendExecute(out, "", 0), wire.MsgFlush)
	if err := b.conn.Write(b.out); err != nil {
		return b.lose(err)
	}
	drawn := slices.IndexFunc(job.Plan.Sequences, func(s plan.Sequence) bool { return s.Drawn })
	for n := 0; ; {
		typ, body, err := b.conn.Next()
		switch {
		case err != nil:
		case typ == wire.MsgErrorResponse:
			refused := wire.DecodeError(body)
			if err := b.exchange(wire.AppendSync(nil), nil); err != nil {
				return err
			}
			return refused
		case typ == wire.MsgCommandComplete && n == len(job.Rows):
			return nil
		case typ == wire.MsgCommandComplete:
			err = errMismatch
		case typ == wire.MsgDataRow:
			b.values, err = wire.DecodeDataRow(b.values[:0], body)
			if n++; err == nil {
				err = readPreludeRow(job, n, b.values, drawn)
			}
		}
		if err != nil {
			return b.lose(err)
		}
	}
}

func readPreludeRow(job *Job, ordinal int, values [][]byte, drawn int) error {
	if len(values) != 3 || len(values[0]) != 4 || len(values[1]) != 8 || len(values[2]) != 1 ||
		int(binary.BigEndian.Uint32(values[0])) != ordinal || ordinal > len(job.Rows) {
		return errMismatch
	}
	row := job.Rows[ordinal-1]
	if values[2][0] == 0 {
		row.Fate = TurnedAway
	}
	if drawn < 0 {
		return nil
	}
	row.id = int64(binary.BigEndian.Uint64(values[1]))
	row.Sequences[drawn] = row.id
	if _, fits := value.BinaryInteger(row.id, job.Plan.Copy.IDType, new(value.Scratch)); !fits {
		row.Fate = TurnedAway
	}
	return nil
}

// appendCopyRow appends a row in COPY's binary format, and writes its client's reply.
func appendCopyRow(dst []byte, job *Job, row *Row) []byte {
	var scratch, digits value.Scratch
	id, _ := value.BinaryInteger(row.id, job.Plan.Copy.IDType, &scratch)
	dst = appendInt16(dst, len(job.Plan.Copy.Slots))
	for _, slot := range job.Plan.Copy.Slots {
		switch {
		case slot == plan.DrawnSlot:
			dst = wire.AppendValue(dst, id)
		case job.Plan.Slots[slot].Type.OID == pgtype.JSONBOID && row.Cells[slot].Bytes != nil:
			text := row.Cells[slot].Bytes
			dst = append(append(binary.BigEndian.AppendUint32(dst, uint32(len(text)+1)), value.JSONBVersion), text...)
		default:
			dst = wire.AppendValue(dst, row.Cells[slot].Bytes)
		}
	}

	if len(job.Formats) > 0 {
		reply, mark := wire.Begin(row.Reply, wire.MsgDataRow)
		reply = appendInt16(reply, len(job.Formats))
		for _, format := range job.Formats {
			if format == wire.Binary {
				reply = wire.AppendValue(reply, id)
			} else {
				reply = wire.AppendValue(reply, strconv.AppendInt(digits[:0], row.id, 10))
			}
		}
		row.Reply = wire.End(reply, mark)
	}
	return dst
}
