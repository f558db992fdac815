package flush

import "github.com/pgcarpool/pgcarpool/internal/merge/catalog"

// noteRun takes a step that may have run its tables' code, whether their plans know of any or not.
func (p *program) noteRun(s *step) {
	if s.role != forRows && s.role != forGuard || p.noted {
		return
	}
	for _, t := range p.tables {
		p.backend.ran.unchecked[t] = struct{}{}
	}
	p.noted = true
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
