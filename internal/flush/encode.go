package flush

import (
	"encoding/binary"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/plan"
	"pgcarpool/internal/value"
	"pgcarpool/internal/wire"
)

var setLockWait = Statement{SQL: "SELECT FROM pg_catalog.set_config('lock_timeout', $1, true)", Params: []uint32{pgtype.TextOID}}

// encode prepares what job needs and writes its messages to b.out.
func (b *Backend) encode(job *Job, check *prepared) error {
	insert, err := b.prepare(job.Statement)
	if err != nil {
		return err
	}
	switch {
	case !job.Plan.Tagged(job.Guards):
		job.reset(Stored)
	case job.Plan.SkipIsAnswer:
		job.reset(Skipped)
	default:
		job.reset(TurnedAway)
	}

	out := b.out[:0]
	if job.LockWait != 0 {
		set, err := b.prepare(&setLockWait)
		if err != nil {
			return err
		}
		out = appendCall(out, set, strconv.AppendInt(nil, job.LockWait.Milliseconds(), 10))
	}
	if job.CheckFirst {
		out = appendCall(out, check, check.stamp)
	}
	first := 0
	for _, end := range job.Ends {
		out = appendRound(out, job, insert, first, end)
		first = end
	}
	b.out = wire.AppendSync(appendCall(out, check, check.stamp))
	return nil
}

// appendRound appends Bind and Execute for job.Rows[first:end], whose ordinals count from first+1.
func appendRound(dst []byte, job *Job, p *prepared, first, end int) []byte {
	dst, mark := wire.Begin(dst, wire.MsgBind)
	dst = wire.AppendString(dst, "") // the portal
	dst = wire.AppendString(dst, p.name)
	dst = appendAllBinary(dst)
	dst = appendInt16(dst, len(job.Statement.Params))
	dst = appendInt4Value(dst, first+1)
	dst = appendInt4Value(dst, end)
	for i := range job.Plan.Slots {
		rows := job.Rows[first:end]
		if job.Copy != nil && !job.Copy.reads[i] {
			rows = nil
		}
		for _, part := range job.Plan.Slots[i].Parts() {
			dst = appendPart(dst, rows, &job.Plan.Slots[i], i, part)
		}
	}
	dst = appendResultFormats(dst, job)
	return wire.AppendExecute(wire.End(dst, mark), "", 0)
}

// appendResultFormats asks for the clients' columns in their formats, and for all else in binary.
func appendResultFormats(dst []byte, job *Job) []byte {
	if job.Copy != nil {
		return appendAllBinary(dst)
	}
	own := job.ownColumns()
	dst = appendInt16(dst, len(job.Formats)+own)
	for _, format := range job.Formats {
		dst = appendInt16(dst, int(format))
	}
	for range own {
		dst = appendInt16(dst, int(wire.Binary))
	}
	return dst
}

// appendPart appends one array for the slot at index. An array that would hold
// only NULLs goes empty, and the statement pads it.
func appendPart(dst []byte, rows []*Row, slot *plan.Slot, index int, part plan.Part) []byte {
	_, element := slot.Types(part)
	dst, mark := value.BeginArray(dst, element)
	format := wire.Binary
	if part == plan.TextCells {
		format = wire.Text
	}
	length, elements := 0, 0
	for _, row := range rows {
		cell := row.Cells[index]
		if cell.Bytes == nil || cell.Format != format {
			if part != plan.Elements {
				dst = wire.AppendValue(dst, nil)
			}
			continue
		}
		length = len(rows)
		if part == plan.TextCells || part == plan.BinaryCells {
			dst = wire.AppendValue(dst, cell.Bytes)
			continue
		}
		encoded, n, _ := value.Elements(cell.Bytes, slot.Type.Element)
		switch part {
		case plan.Elements:
			dst = append(dst, encoded...)
		case plan.FirstIndex:
			dst = appendInt4Value(dst, elements+1)
		case plan.LastIndex:
			dst = appendInt4Value(dst, elements+n)
		}
		elements += n
	}
	if part == plan.Elements {
		length = elements
	}
	return value.EndArray(dst, mark, length)
}

// appendAllBinary appends the list of one format, which stands for all values.
func appendAllBinary(dst []byte) []byte { return appendInt16(appendInt16(dst, 1), int(wire.Binary)) }

func appendInt16(dst []byte, n int) []byte { return binary.BigEndian.AppendUint16(dst, uint16(n)) }

func appendInt4Value(dst []byte, n int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, 4), uint32(n))
}
