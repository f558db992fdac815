package flush

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// A function may or may not draw, and currval fails if the backend never has. But each draw fetches the sequence's
// page, which the backend counts, whatever the role's rights. So the counts are noted before a run of rows, and read after each.

// CodeDraw is what a row's functions drew from a sequence.
type CodeDraw struct {
	OID uint32
	Draw
}

const countsSetting = "'pgcarpool.counts'"

// countStatements returns the statement that notes the counts, and the one that follows each row. Both return the counts.
// The second adds the value of each sequence that the run has drawn from.
func countStatements(code *plan.Code) (before, after Statement) {
	var counts, values []string
	for i, s := range code.Sequences {
		count := fmt.Sprintf("pg_catalog.pg_stat_get_xact_blocks_fetched('%d'::pg_catalog.oid)", s.OID)
		counts = append(counts, count)
		rose := fmt.Sprintf("%s OPERATOR(pg_catalog.>) pg_catalog.split_part(pg_catalog.current_setting(%s), ' ', %d)::pg_catalog.int8", count, countsSetting, i+1)
		values = append(values, fmt.Sprintf("CASE WHEN %s THEN %s END", rose, plan.Currval(s.OID)))
	}
	list := strings.Join(counts, ", ")
	return Statement{SQL: fmt.Sprintf("SELECT %s WHERE pg_catalog.set_config(%s, pg_catalog.concat_ws(' ', %[1]s), true) IS NOT NULL", list, countsSetting), light: true},
		Statement{SQL: "SELECT " + list + ", " + strings.Join(values, ", "), light: true}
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
		p.query(&s.codeDraws, step{row: r, onRow: takeCodeDraws})
	}
}

func takeCodeDraws(p *program, s *step) error {
	r, of := s.row, s.row.Form.Shape.Plan
	n := len(of.Code.Sequences)
	if len(p.counts) != n || len(p.values) < 2*n {
		return errMismatch
	}
	ownLast := false
	for i, sequence := range of.Code.Sequences {
		if count := readDraw(p.values[i]).Value; count != p.counts[i] {
			p.counts[i], r.CodeDraws = count, append(r.CodeDraws, CodeDraw{sequence.OID, readDraw(p.values[n+i])})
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
