package flush

import (
	"math"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// noteRun takes a step that may have run its tables' code, whether their plans know of any or not.
func (p *program) noteRun(s *step) {
	if s.role != forRows && s.role != forGuard {
		return
	}
	if p.ranRows = max(p.ranRows, s.end); s.role == forGuard || s.end == 0 { // the rows may yet be reordered, or have no places
		p.ranRows = math.MaxInt
	}
	if p.noted {
		return
	}
	for _, t := range p.tables {
		p.backend.ran.unchecked[t] = struct{}{}
		p.backend.ran.join(t)
		p.backend.conn.FlushedCode = p.backend.conn.FlushedCode || t.runsCode
	}
	p.noted = true
}

// noteUnanswered follows the loss of the backend, which may have run all that it was sent.
func (p *program) noteUnanswered() {
	for i := p.next; i < len(p.steps); i++ {
		p.noteRun(&p.steps[i])
	}
}

// mayHaveNewCode is for a table that ran no code, and may have changed. Most DDL gives it none, and then costs no backend.
func (b *Backend) mayHaveNewCode(t *Table) bool {
	if holds, err := b.Evaluate(t.condition + " AND " + t.facts.SameCasts()); err != nil || holds != "t" {
		return true
	}
	now, err := catalog.Reread(b.Query, t.facts)
	if err != nil || !now.RunsNoMoreThan(t.facts) {
		return true
	}
	tame, err := b.Evaluate(now.NewCallsAreTame(t.facts))
	return err != nil || tame != "t"
}

// isExposed reports whether a migration can well give its rows new code without its own lock.
func (t *Table) isExposed() bool { return t.runsCode || t.facts.Partitioned }

// markRunOnce follows a transaction that has run rows and stored none. If their table has changed, they may have run new code all the
// same: a function has no lock, and not every reach is locked. They then run again only if a rollback undoes all that they can do now.
func (b *Backend) markRunOnce(now time.Duration, rows ...*Row) {
	var ran []*Row
	for _, r := range rows {
		if _, unchecked := b.ran.unchecked[r.table()]; unchecked {
			ran = append(ran, r)
		}
	}
	b.prove(ran, now)
}

// Prove does that for Unproved rows or units, whose own backend was lost first.
func (b *Backend) Prove(rows []*Row, now time.Duration) {
	var ran []*Row
	for _, r := range rows {
		if r.unit != nil {
			ran = append(ran, r.unit.Rows...)
		} else {
			ran = append(ran, r)
		}
	}
	b.prove(ran, now)
}

// prove leaves its rows Unproved if b is lost.
func (b *Backend) prove(rows []*Row, now time.Duration) {
	var tables []*Table
	for _, r := range rows {
		if t := r.table(); !slices.Contains(tables, t) {
			tables = append(tables, t)
		}
	}
	if tables != nil && !b.lost {
		tables = slices.DeleteFunc(b.changedAmong(tables, now), func(t *Table) bool { return !t.runsCode && !b.lost && !b.mayHaveNewCode(t) })
	}
	lasts := map[*Form]bool{}
	for _, r := range rows {
		if _, proved := lasts[r.Form]; !proved && !b.lost && slices.Contains(tables, r.table()) {
			lasts[r.Form] = !catalog.EndsWithRollback(b, r.Form.own.SQL, r.Form.own.Params, sqltext.DialectOf(b.Param))
		}
	}
	for _, r := range rows {
		head := r.head()
		head.Unproved, head.RunsOnce = b.lost, head.RunsOnce || lasts[r.Form] && !b.lost
	}
}
