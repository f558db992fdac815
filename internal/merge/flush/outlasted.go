package flush

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// defersSQL gives a row if a table or a partition has an index other than a B-tree. Such an index may come with no new version of the table.
const defersSQL = `SELECT 'yes'::pg_catalog.text FROM pg_catalog.pg_index JOIN pg_catalog.pg_class c ON c.oid = indexrelid
WHERE indrelid = ANY ($1::pg_catalog.oid[]) AND relam <> '403' LIMIT 1`

// noteOutlasted fills in those fields of a rollback's Result. It may take a transaction.
func (p *program) noteOutlasted(f *failure, result *Result) {
	s, b := &f.step, p.backend
	if e, refused := wire.Refusal(f.err); !refused || b.lost || b.patient != nil || s.end == 0 || s.role != forRows && s.role != forGuard || !p.timedOut(e) {
		return
	}
	result.Outlasted = p.rows[s.first].Form.Shape
	if t := result.Outlasted.Table; t.runsCode {
		result.Defers = true
	} else {
		found, _ := b.Query(defersSQL, t.facts.MemberList()) // the next timeout asks again
		result.Defers = len(found) > 0
	}
}
