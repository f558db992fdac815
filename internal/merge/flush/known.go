package flush

import (
	"encoding/binary"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// answeredHere reports whether the proxy writes the row's reply.
func (r *Row) answeredHere() bool {
	return r.Form.known != nil && (r.encoding == Copy || r.encoding == Arrays && r.Form.list == noList)
}

// writeEchoes fills Echoes, and reports whether the proxy could then answer for the row if that were copied.
func (r *Row) writeEchoes() bool {
	r.Echoes = r.Echoes[:0]
	for i, column := range r.Form.known {
		if column.Echo == nil {
			continue
		}
		cell := column.Echo.Constant
		if column.Echo.Slot >= 0 {
			cell = r.Cells[column.Echo.Slot]
		}
		if cell.Bytes == nil {
			r.Echoes = wire.AppendValue(r.Echoes, nil)
			continue
		}
		out, ok := column.Echo.AppendEcho(appendInt32(r.Echoes, 0), cell, r.Form.formats[i], r.Zone)
		if !ok {
			return false
		}
		r.Echoes = endValue(out, len(r.Echoes))
	}
	return r.Form.known != nil || r.Form.list == noList
}

// endValue sets the length at mark to that of what follows it.
func endValue(dst []byte, mark int) []byte {
	binary.BigEndian.PutUint32(dst[mark:], uint32(len(dst)-mark-4))
	return dst
}

// appendKnown appends the DataRow for a client whose every column the proxy knows.
func (p *program) appendKnown(dst []byte, r *Row) []byte {
	dst, mark := wire.Begin(dst, wire.MsgDataRow)
	dst, echoes := appendInt16(dst, len(r.Form.known)), r.Echoes
	for i, column := range r.Form.known {
		if column.Echo == nil {
			dst = p.appendKnownValue(dst, r, column, r.Form.formats[i])
			continue
		}
		n := 4 + max(0, int32(binary.BigEndian.Uint32(echoes)))
		dst, echoes = append(dst, echoes[:n]...), echoes[n:]
	}
	return wire.End(dst, mark)
}

// appendKnownValue appends a row's ID, UUID or time, behind its length.
func (p *program) appendKnownValue(dst []byte, r *Row, column plan.Known, format wire.Format) []byte {
	dst, mark := appendInt32(dst, 0), len(dst)
	switch {
	case column.Type == pgtype.UUIDOID && format == wire.Binary:
		dst = append(dst, r.uuid[:]...)
	case column.Type == pgtype.UUIDOID:
		dst = value.AppendText(dst, column.Type, r.uuid[:])
	case !value.IsInteger(column.Type) && format == wire.Binary:
		dst = binary.BigEndian.AppendUint64(dst, uint64(p.clock.timeOf(r, column)))
	case !value.IsInteger(column.Type):
		dst = p.clock.appendText(dst, r, column)
	case format == wire.Binary:
		dst, _ = value.AppendInteger(dst, r.id(), column.Type) // one that does not fit is never stored
	default:
		dst = strconv.AppendInt(dst, r.id(), 10)
	}
	return endValue(dst, mark)
}

func (r *Row) id() int64 { return r.Sequences[r.Form.Shape.drawn].Value }
