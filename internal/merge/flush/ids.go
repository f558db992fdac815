package flush

import (
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// drawStatement returns what a COPY of the rows from place $1 to $2 needs: the time, its Condition, and
// arrays of IDs and of UUIDs. Those have a value for each row to which no guard has objected.
func drawStatement(p *plan.Plan) Statement {
	const each = "ARRAY(SELECT %s FROM (SELECT pg_catalog.generate_series(1, wanted)) AS n)"
	ids, uuids := "NULL", "NULL"
	if drawn := p.Drawn(); drawn >= 0 {
		ids = fmt.Sprintf(each, "pg_catalog.nextval("+plan.Regclass(p.Sequences[drawn].OID)+")")
	}
	if p.Copy.UUID != "" {
		uuids = fmt.Sprintf(each, p.Copy.UUID)
	}
	return Statement{SQL: fmt.Sprintf(`SELECT pg_catalog.now(), %s, %s, %s
FROM (SELECT $2 OPERATOR(pg_catalog.-) $1 OPERATOR(pg_catalog.+) 1 OPERATOR(pg_catalog.-) pg_catalog.count(*)::pg_catalog.int4 AS wanted
  FROM pg_catalog.string_to_table(pg_catalog.current_setting(%s, true), ' ', '') AS o
  WHERE o::pg_catalog.int4 OPERATOR(pg_catalog.>=) $1 AND o::pg_catalog.int4 OPERATOR(pg_catalog.<=) $2) AS counted`,
		p.Copy.Condition, ids, uuids, plan.ObjectedSetting), Params: []uint32{pgtype.Int4OID, pgtype.Int4OID}, light: true}
}

// readIDs gives the rows of a piece their IDs. The guards have had their say by now.
func readIDs(p *program, s *step) error {
	if len(p.values) != 4 || len(p.values[1]) != 1 {
		return errMismatch
	}
	shape := p.rows[s.first].Form.Shape
	unusual, ids, uuids := p.values[1][0] == 0, p.values[2], p.values[3]
	shape.unusual.Store(unusual)
	var scratch [8]byte
	n := 0
	for _, r := range p.rows[s.first:s.end] {
		if r.Fate != Stored || r.encoding != Copy {
			continue
		}
		id, uuid := elementAt(ids, n, 8), elementAt(uuids, n, len(r.uuid))
		if n++; unusual && r.Form.conditional || shape.drawn >= 0 && id == nil || shape.Plan.Copy.UUID != "" && uuid == nil {
			r.uncopy() // a value is missing if another shape's guard has objected to this place
			continue
		}
		if copy(r.uuid[:], uuid); shape.drawn < 0 {
			continue
		}
		r.Sequences[shape.drawn] = Draw{Value: int64(binary.BigEndian.Uint64(id)), Readable: true}
		if _, fits := value.AppendInteger(scratch[:0], r.id(), shape.idType); !fits {
			r.Fate = TurnedAway
		}
	}
	return p.clock.read(p.values[0])
}

// elementAt returns an element of a binary array whose elements all have one size, or nil.
func elementAt(array []byte, i, size int) []byte {
	const header = 20
	end := header + (i+1)*(4+size)
	if end > len(array) {
		return nil
	}
	return array[end-size : end]
}
