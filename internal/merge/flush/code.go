package flush

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A backend keeps the plans of the functions that it has run. They hold what the settings of that time made of their
// constants, and what their names stood for. So they go when either may differ.

// ranCode is what a backend keeps of the functions that it has run.
type ranCode struct {
	planned  bool
	doubted  bool             // the plans must go in any case
	given    backend.Settings // when they last ran
	settings backend.Settings // those of them that a plan may hold
	// unchecked are the tables whose functions have run since their check last passed.
	unchecked []*Table
}

var discardPlans = Statement{SQL: "DISCARD PLANS", light: true}

// dropPlans queues that. If an error makes the server skip it, they are doubted.
func (p *program) dropPlans() {
	ran := &p.backend.ran
	if ran.planned {
		p.query(&discardPlans, step{dropsPlans: true})
	}
	ran.planned, ran.doubted = false, false
}

// fitPlans comes before anything that may run the functions of a transaction's tables.
func (p *program) fitPlans() {
	ran, given := &p.backend.ran, p.backend.conn.Settings()
	if !slices.ContainsFunc(p.tables, func(t *Table) bool { return t.runsCode }) {
		return
	}
	settings := ran.settings
	if given != ran.given {
		settings = given
		for name := range given.All() {
			if backend.IsCustom(name) {
				settings = settings.Without(name)
			}
		}
	}
	if settings != ran.settings || ran.doubted {
		p.dropPlans()
	}
	ran.planned, ran.given, ran.settings = true, given, settings
	for _, t := range p.tables {
		if t.runsCode && !slices.Contains(ran.unchecked, t) {
			ran.unchecked = append(ran.unchecked, t)
		}
	}
}

// isScreened reports whether the guards can read a row from arrays, although it needs a statement of its own.
func (r *Row) isScreened() bool {
	p := r.Form.Shape.Plan
	if !p.ScreensFirst() {
		return false
	}
	for i, cell := range r.Cells {
		if element := p.Slots[i].Type.Element; element != 0 && cell.Bytes != nil && cell.Format == wire.Binary && !value.Joins(cell.Bytes, element) {
			return false
		}
	}
	return true
}

func (b *Backend) checked(t *Table) {
	b.ran.unchecked = slices.DeleteFunc(b.ran.unchecked, func(other *Table) bool { return other == t })
}

// vouchForCode loses the backend unless all that it has run was proved. A function that was replaced has been
// rolled back, but may have left a lock or anything else in the session.
func (b *Backend) vouchForCode() {
	for _, t := range b.ran.unchecked {
		b.lost = b.lost || b.Verify(t, t.Verified()) != nil
	}
	clear(b.ran.unchecked)
	b.ran.unchecked = b.ran.unchecked[:0]
}
