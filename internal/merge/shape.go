package merge

import (
	"fmt"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/wire"
)

// shape is the rows that may share a statement, and their queue.
type shape struct {
	line
	stripes []line // for an upsert's hot keys
	large   line   // for large rows
	table   *table
	plan    *plan.Plan
	formats wire.Formats // one for each column that clients ask for
	sample  string       // one statement of this shape, without values
	stats   shapeStats
	own     *flush.Form // if set, its rows go in mixed batches and not in its own line

	guards      guardState
	recall      recall
	hurriedTill instant // see hurryLasts
	noCopyTill  instant // until then, flushes are likely to fail, which a COPY does not explain
	brokenTill  instant // until then, rows are replayed without trying a flush
	stripedTill instant // until then, rows park in stripes

	largeClosedTill instant // until then, no row parks in large

	statements map[plan.Guards]statements // guarded by mu
}

// statements are the forms of a shape's flush under one set of guards.
type statements struct {
	insert *flush.Statement
	copy   *flush.Copy // may be nil
}

// shapeFor returns the shape of a template that has just been planned.
func (e *Engine) shapeFor(t *template, p *planned) *shape {
	formats := make(wire.Formats, len(p.description.Fields))
	for i := range formats {
		formats[i] = t.form.formats.At(i)
	}
	// Forms that agree in all of this can share a batch.
	text := fmt.Sprint(p.plan.SQL(0), p.plan.Params(), p.plan.Sequences, p.plan.SkipIsAnswer, formats)
	if t.isShared() {
		text += fmt.Sprint(t.form.sql, p.whole.Params)
	}
	s := t.cache.share(tableKey{t.key.scope, p.identity, p.plan.Table.Fingerprint}, text,
		func() *table { return &table{Table: flush.NewTable(p.identity, p.plan.Table)} },
		func(table *table) *shape {
			s := &shape{
				table: table, plan: p.plan, formats: formats,
				sample: withoutValues(t.form.sql), statements: map[plan.Guards]statements{},
			}
			s.init(e, t.key.scope.Value(), s, e.policyFor(p.plan))
			if t.isShared() {
				s.own = flush.NewForm(table.Table, p.plan, t.form.sql, p.whole)
			}
			s.recall.init(&e.recent, s.scope.login.Database, s.plan)
			s.stripes = newStripes(s)
			s.initLarge()
			return s
		})
	s.table.record(t.born, nil)
	return s
}

func (e *Engine) policyFor(p *plan.Plan) batch.Policy {
	policy := e.policy()
	if p.Interleaves && p.Copy == nil { // a COPY draws for all of its rows before it stores one
		policy.BesideRows, policy.BusyFlushes = 400, 3 // these flushes fight over one page, so let them be fewer and larger
	}
	return policy
}

// admits reports whether a row that has just arrived should be parked.
func (s *shape) admits(r *row) bool {
	if s.guards.active(r.arrived)&plan.GuardValues != 0 && !r.plausible() {
		s.guards.noteBadRow(r.arrived)
		return false
	}
	return r.arrived > s.brokenTill.load() && (!r.isHuge() || s.goesLarge(r))
}

func (s *shape) statementsFor(guards plan.Guards) statements {
	s.mu.Lock()
	defer s.mu.Unlock()
	guards = s.plan.InSQL(guards)
	if s.statements[guards].insert == nil {
		s.statements[guards] = statements{
			insert: &flush.Statement{SQL: s.plan.SQL(guards), Params: s.plan.Params()},
			copy:   flush.NewCopy(s.plan, guards),
		}
	}
	return s.statements[guards]
}
