package merge

import (
	"maps"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// A write that compares its time of arrival with a stored one would lose to an older write that has stored its flush's. So once
// a statement has compared a column so, all that store their time there get that of their arrival too.

// relation is a table, whoever sees it.
type relation struct {
	database string
	oid      uint32
}

// comparedIn returns those columns of a table.
func (c *cache) comparedIn(r relation) []string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.compared[r]
}

// missesCompared reports whether a plan was made before one of the columns that it stamps was among those.
func missesCompared(p *plan.Plan, compared []string) bool {
	return !p.AtArrival && p.StampsAny(compared)
}

// noteCompared takes a new plan, and outdates all that miss a column of its table. It needs c.mu.
func (c *cache) noteCompared(e *Engine, r relation, p *plan.Plan) {
	known := c.compared[r]
	columns := slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, p.Compares))))
	if len(columns) == len(known) && !missesCompared(p, known) {
		return
	}
	if len(c.compared) >= c.limit {
		maps.DeleteFunc(c.compared, func(r relation, _ []string) bool { return c.paddings[r] == nil }) // no plan is left for those
	}
	c.compared[r] = columns
	for key, t := range c.tables {
		if key.scope.Value().login.Database != r.database || t.OID() != r.oid {
			continue
		}
		for _, s := range c.shapes {
			if s.table == t && missesCompared(s.Plan, columns) {
				t.record(flush.ErrStale, e.now())
			}
		}
	}
}
