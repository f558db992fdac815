package flush

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// copyHeader starts binary COPY data: the signature, no flags and no extension.
const copyHeader = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"

// copyIn queues a piece as a binary COPY. The prelude has given its rows their IDs.
func (p *program) copyIn(piece *piece) {
	shape := p.rows[piece.first].Form.Shape
	plan := shape.Plan
	p.query(&shape.copyIn, step{role: forRows, first: piece.first, end: piece.end, encoding: Copy, onTag: readCopyTag})
	out, mark := wire.Begin(p.out, wire.MsgCopyData)
	out = append(out, copyHeader...)
	for _, r := range p.rows[piece.first:piece.end] {
		out = appendInt16(out, len(plan.Copy.Columns))
		for _, column := range plan.Copy.Columns {
			if column.Known.Type != 0 {
				out = p.appendKnownValue(out, r, column.Known, wire.Binary)
				continue
			}
			v := r.Cells[column.Slot].Bytes
			if plan.Slots[column.Slot].Type.OID == pgtype.JSONBOID && v != nil {
				out = append(append(appendInt32(out, 1+len(v)), value.JSONBVersion), v...)
			} else {
				out = wire.AppendValue(out, v)
			}
		}
	}
	out = appendInt16(out, -1) // no more rows
	p.out = wire.AppendEmpty(wire.End(out, mark), wire.MsgCopyDone)
}

func readCopyTag(p *program, s *step, tag []byte) { p.expectTag(tag, "COPY ", s.end-s.first) }

// expectTag notes a command tag with another count than n.
func (p *program) expectTag(tag []byte, prefix string, n int) {
	var buf [32]byte
	p.misfit = p.misfit || !bytes.Equal(tag, strconv.AppendInt(append(buf[:0], prefix...), int64(n), 10))
}

func appendInt16(dst []byte, n int) []byte { return binary.BigEndian.AppendUint16(dst, uint16(n)) }

func appendInt32(dst []byte, n int) []byte { return binary.BigEndian.AppendUint32(dst, uint32(n)) }
