package merge

import (
	"fmt"
	"sync"
	"time"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/wire"
)

// shape is the rows that may share a statement, and their queue.
type shape struct {
	engine  *Engine
	scope   scope
	table   *table
	plan    *plan.Plan
	formats wire.Formats // one for each column that clients ask for
	sample  string       // one statement of this shape, without values
	stats   shapeStats

	guards      guardState
	hotKeysTill instant // until then, its flushes would only wait for each other's locks
	lastLocked  instant // when a row was last found blocked
	noCopyTill  instant // until then, flushes are likely to fail, which a COPY does not explain
	brokenTill  instant // until then, rows are replayed without trying a flush

	mu         sync.Mutex // guards the rest
	queue      batch.Queue[*row]
	timer      *time.Timer
	timerAt    time.Duration // when it will fire, or batch.Never
	statements map[plan.Guards]statements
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
	s := e.cache.share(tableKey{t.key.scope, p.identity, p.plan.Table.Fingerprint}, text,
		func() *table { return &table{Table: flush.NewTable(p.identity, p.plan.Table)} },
		func(table *table) *shape {
			return &shape{
				engine: e, scope: t.key.scope.Value(), table: table, plan: p.plan, formats: formats,
				sample: withoutValues(t.form.sql), queue: batch.Queue[*row]{Policy: e.policy()},
				timerAt: batch.Never, statements: map[plan.Guards]statements{},
			}
		})
	s.table.record(t.born, nil)
	return s
}

// admits reports whether a row that has just arrived should be parked.
func (s *shape) admits(r *row) bool {
	if s.guards.active(r.arrived)&plan.GuardValues != 0 && !r.plausible() {
		s.guards.noteBadRow(r.arrived)
		return false
	}
	return r.arrived > s.brokenTill.load()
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
