package flush

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// trial is a plan.Trial.
type trial struct{ hand, try Statement }

func newTrial(t *Table, p *plan.Plan) *trial {
	if p.Trial == nil {
		return nil
	}
	return &trial{Statement{SQL: p.Trial.Hand, Params: p.Params(), light: true, table: t}, Statement{SQL: p.Trial.Try, light: true, table: t}}
}

// tryTexts queues the trial of a range of rows, if the guards of the next statement need one.
func (p *program) tryTexts(s *Shape, guards plan.Guards, first, end int) {
	switch {
	case guards&plan.GuardInput == 0 || s.trial == nil:
	case !slices.ContainsFunc(p.rows[first:end], s.hasTextToTry):
		p.set(plan.UnreadSetting, []byte(" "))
	default:
		at := step{role: forGuard, first: first, end: end, guards: plan.GuardInput, encoding: Arrays}
		p.bindArrays(p.add(&s.trial.hand, at), s, first, end, s.Plan.Trial.Reads, variantKey{}, allBinary)
		p.query(&s.trial.try, at)
	}
}

func (s *Shape) hasTextToTry(r *Row) bool {
	for i := 0; r.Form.Shape == s && i < len(r.Cells); i++ {
		if s.Plan.Trial.Reads[i] && r.Cells[i].Bytes != nil && r.Cells[i].Format == wire.Text {
			return true
		}
	}
	return false
}
