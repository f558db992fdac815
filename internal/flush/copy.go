package flush

import (
	"cmp"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/plan"
	"pgcarpool/internal/value"
	"pgcarpool/internal/wire"
)

// Copy holds the statements of a flush by COPY. Such a flush takes two round
// trips in one transaction: the prelude draws the IDs and tests the guards, and
// then the rows that passed are copied, with the table's check and the Sync behind them.
type Copy struct {
	copyIn  Statement
	lock    Statement // bound before the prelude; its SQL may be empty
	prelude Statement // its SQL may be empty
	reads   []bool    // which slots the prelude needs
}

// NewCopy returns the Copy for a plan with the given guards, or nil if it cannot be copied.
func NewCopy(p *plan.Plan, guards plan.Guards) *Copy {
	// A prelude must lock no rows, or a node that stops after it would keep them locked.
	if p.Copy == nil || p.InSQL(guards)&(plan.GuardUnique|plan.GuardLockedParents) != 0 {
		return nil
	}
	sql, reads := p.Prelude(guards)
	return &Copy{
		copyIn: Statement{SQL: p.Copy.SQL}, lock: Statement{SQL: p.Copy.Lock, light: true},
		prelude: Statement{SQL: sql, Params: p.Params()}, reads: reads,
	}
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

// copyHeader starts binary COPY data: the signature, no flags and no extension.
const copyHeader = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"

// encodeCopy runs the prelude, and writes the rest of the flush to b.out. It
// returns how many rows that copies, and has set what becomes of each.
func (b *Backend) encodeCopy(job *Job, check *prepared) (int, error) {
	copyIn, err := b.prepare(&job.Copy.copyIn)
	if err != nil {
		return 0, err
	}
	job.reset(Stored)
	if job.Copy.prelude.SQL != "" {
		if err := b.runPrelude(job); err != nil {
			return 0, err
		}
	}

	out, mark := wire.Begin(appendCall(b.out[:0], copyIn), wire.MsgCopyData)
	out = append(out, copyHeader...)
	copied := 0
	for _, row := range job.Rows {
		if row.Fate == Stored {
			var scratch value.Scratch
			id, _ := value.BinaryInteger(row.id, job.Plan.Copy.IDType, &scratch) // the prelude has seen that it fits
			out = appendCopyRow(out, job.Plan, row, id)
			row.Reply = appendIDReply(row.Reply, job.Formats, row.id, id)
			copied++
		}
	}
	out = appendInt16(out, -1) // no more rows
	out = wire.AppendEmpty(wire.End(out, mark), wire.MsgCopyDone)
	b.out = wire.AppendSync(appendCall(out, check, check.stamp))
	return copied, nil
}

// The server ends a flush's transaction that lasts too long, as when the node is paused. Rows sent into one
// that has ended would be uncertain, so they do not follow a prelude that has taken more than latePrelude.
const latePrelude = 500 * time.Millisecond

var errLatePrelude = wire.Errorf("25P04", "the transaction is too old for its rows to follow")

// runPrelude leaves the transaction open, unless it fails.
func (b *Backend) runPrelude(job *Job) error {
	prelude, err := b.prepare(&job.Copy.prelude)
	if err != nil {
		return err
	}
	out := b.out[:0]
	if job.Copy.lock.SQL != "" {
		lock, err := b.prepare(&job.Copy.lock)
		if err != nil {
			return err
		}
		out = (&wire.Bind{Statement: lock.name}).Append(out)
	}
	out = appendRound(out, job, prelude, 0, len(job.Rows))
	b.out = wire.AppendEmpty(out, wire.MsgFlush)
	began := time.Now()
	if err := b.conn.Write(b.out); err != nil {
		return b.lose(err)
	}
	drawn := job.drawn()
	for n := 0; ; {
		typ, body, err := b.conn.Next()
		switch {
		case err != nil:
		case typ == wire.MsgErrorResponse:
			return b.abandon(wire.DecodeError(body))
		case typ == wire.MsgCommandComplete && n != len(job.Rows):
			err = errMismatch
		case typ == wire.MsgCommandComplete && time.Since(began) > latePrelude:
			return b.abandon(errLatePrelude)
		case typ == wire.MsgCommandComplete:
			return nil
		case typ == wire.MsgDataRow:
			n++
			if b.values, err = wire.DecodeDataRow(b.values[:0], body); err == nil {
				err = readPreludeRow(job, n, b.values, drawn)
			}
		}
		if err != nil {
			return b.lose(err)
		}
	}
}

// abandon ends a prelude's transaction, which has stored nothing. It returns the cause, unless the backend is lost.
func (b *Backend) abandon(cause error) error {
	return cmp.Or(b.exchange(wire.AppendSync(nil), nil), cause)
}

// readPreludeRow reads the prelude's nth row, counted from 1.
func readPreludeRow(job *Job, n int, values [][]byte, drawn int) error {
	if len(values) != 3 || n > len(job.Rows) {
		return errMismatch
	}
	ordinal, id, passed := values[0], values[1], values[2]
	if len(ordinal) != 4 || len(id) != 8 || len(passed) != 1 || int(binary.BigEndian.Uint32(ordinal)) != n {
		return errMismatch
	}
	row := job.Rows[n-1]
	if passed[0] == 0 {
		row.Fate = TurnedAway
	}
	if drawn < 0 {
		return nil
	}
	row.id = int64(binary.BigEndian.Uint64(id))
	row.Sequences[drawn] = row.id
	if _, fits := value.BinaryInteger(row.id, job.Plan.Copy.IDType, new(value.Scratch)); !fits {
		row.Fate = TurnedAway
	}
	return nil
}

// appendCopyRow appends a row in COPY's binary format.
func appendCopyRow(dst []byte, p *plan.Plan, row *Row, id []byte) []byte {
	dst = appendInt16(dst, len(p.Copy.Slots))
	for _, slot := range p.Copy.Slots {
		switch {
		case slot == plan.DrawnSlot:
			dst = wire.AppendValue(dst, id)
		case p.Slots[slot].Type.OID == pgtype.JSONBOID && row.Cells[slot].Bytes != nil:
			text := row.Cells[slot].Bytes
			dst = binary.BigEndian.AppendUint32(dst, uint32(1+len(text)))
			dst = append(dst, value.JSONBVersion)
			dst = append(dst, text...)
		default:
			dst = wire.AppendValue(dst, row.Cells[slot].Bytes)
		}
	}
	return dst
}

// appendIDReply appends the DataRow for a client whose every column is the drawn ID, if it asked for any.
func appendIDReply(dst []byte, formats wire.Formats, id int64, binaryID []byte) []byte {
	if len(formats) == 0 {
		return dst
	}
	var digits value.Scratch
	dst, mark := wire.Begin(dst, wire.MsgDataRow)
	dst = appendInt16(dst, len(formats))
	for _, format := range formats {
		if format == wire.Binary {
			dst = wire.AppendValue(dst, binaryID)
		} else {
			dst = wire.AppendValue(dst, strconv.AppendInt(digits[:0], id, 10))
		}
	}
	return wire.End(dst, mark)
}
