package flush

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
)

// Suspects that are likely to fail share a round trip and a check of their table. Each has a transaction of its own, but
// none may commit, or a lost backend would leave all of them uncertain.

// rollBack also draws a warning, since there is no transaction block.
var rollBack = Statement{SQL: "ROLLBACK", light: true}

// RehearsesWith reports whether Rehearse may be given both rows.
func (r *Row) RehearsesWith(other *Row) bool {
	p := r.Form.Shape.Plan
	return r.table() == other.table() && r.unit == nil && p.Code == nil && !p.Caches
}

// Rehearse is RunAlone for each of the rows, except that it stores none. One that would have been stored gets a Verdict without an Err.
func (b *Backend) Rehearse(rows []*Row, lockWait, now time.Duration) []Verdict {
	p, verdicts := &b.program, make([]Verdict, len(rows))
	p.tables = append(p.tables[:0], rows[0].table())
	if failure := b.ready(now, rows...); failure != nil {
		for i := range verdicts {
			verdicts[i] = Verdict{End: batch.RolledBack, Err: failure.err}
		}
		return verdicts
	}
	p.begin()
	p.prepare(&rollBack, step{}) // now, since a failure would skip that
	for i, r := range rows {
		if i > 0 {
			p.readAnyDraws(rows[i-1])
		}
		p.alone(r, lockWait, now)
		p.call(&rollBack)
		p.sync()
	}
	p.afterAlone(rows[len(rows)-1])
	ends := p.run()
	for i, r := range rows {
		after := ends[len(rows)]
		if f := after.failure; f == nil || f.step.row != nil { // the check has passed
			after.failure = nil
			if next := ends[i+1].failure; next != nil && next.step.row == r {
				after.failure = next
			}
		}
		verdicts[i] = b.verdict(r, ends[i], after)
		verdicts[i].End = batch.RolledBack
	}
	if p.ranRows > 0 {
		b.markRunOnce(now, rows...)
	}
	return verdicts
}
