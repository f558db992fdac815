package flush

import (
	"encoding/binary"
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// A function may or may not draw, and currval fails if the backend never has. But each draw fetches the sequence's
// page, which the backend counts, whatever the role's rights. So the counts are noted before a run of rows, and read after each.

// CodeDraw is what a row's functions drew from a sequence.
type CodeDraw struct {
	OID uint32
	Draw
}

// countStatements returns the statement that notes the counts, and the one that may follow a row.
func countStatements(code *plan.Code) (before, after Statement) {
	const notes = "SELECT %s WHERE pg_catalog.set_config(%s, pg_catalog.concat_ws(' ', %[1]s), true) IS NOT NULL"
	return Statement{SQL: fmt.Sprintf(notes, code.CountsSQL(), plan.CountsSetting), light: true}, Statement{SQL: "SELECT " + code.DrawsSQL(), light: true}
}

// drawsShown returns the DrawsShown of the row's Code, and how many values that adds to the result of its own statement.
func (r *Row) drawsShown() (by plan.Shown, values int) {
	if code := r.Form.Shape.Plan.Code; code != nil && code.DrawsShown != plan.ByFurtherStatement {
		return code.DrawsShown, 2 * len(code.Sequences)
	}
	return plan.ByFurtherStatement, 0
}

// noteCounts comes before a run of a shape's rows.
func (p *program) noteCounts(s *Shape) {
	if s.counts.SQL != "" {
		p.query(&s.counts, step{onRow: func(p *program, _ *step) error {
			p.counts = p.counts[:0]
			for _, v := range p.values {
				p.counts = append(p.counts, readDraw(v).Value)
			}
			return nil
		}})
	}
}

// readCodeDraws follows each of those rows.
func (p *program) readCodeDraws(r *Row) {
	if s := r.Form.Shape; s.counts.SQL != "" {
		p.query(&s.codeDraws, step{row: r, onRow: func(p *program, s *step) error { return p.takeCodeDraws(s.row, p.values) }})
	}
}

func (p *program) takeCodeDraws(r *Row, values [][]byte) error {
	of := r.Form.Shape.Plan
	n := len(of.Code.Sequences)
	if len(p.counts) != n || len(values) < 2*n {
		return errMismatch
	}
	ownLast := false
	for i, sequence := range of.Code.Sequences {
		if count := readDraw(values[i]).Value; count != p.counts[i] {
			p.counts[i], r.CodeDraws = count, append(r.CodeDraws, CodeDraw{sequence.OID, readDraw(values[n+i])})
			ownLast = i < of.Code.Earlier
		}
	}
	if last := len(r.Sequences) - 1; ownLast && last >= 0 {
		r.CodeDraws = append(r.CodeDraws, CodeDraw{of.Sequences[last].OID, r.Sequences[last]})
	}
	return nil
}

func readDraw(v []byte) Draw {
	if len(v) != 8 {
		return Draw{}
	}
	return Draw{Value: int64(binary.BigEndian.Uint64(v)), Readable: true}
}
