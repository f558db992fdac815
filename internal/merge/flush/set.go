package flush

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// A statement's start costs the server several times what a change of a setting does, so changes that follow each other share one.

// setLocal has the statement for each number of them, from one up.
var setLocal = func() (all [6]Statement) {
	var calls []string
	for i := range all {
		calls = append(calls, fmt.Sprintf("pg_catalog.set_config($%d, $%d, true)", 2*i+1, 2*i+2))
		all[i] = Statement{SQL: "SELECT WHERE pg_catalog.concat(" + strings.Join(calls, ", ") + ") IS NULL", Params: slices.Repeat([]uint32{pgtype.TextOID}, 2*i+2), light: true}
	}
	return all
}()

// lastSet is the latest such statement that has been queued.
type lastSet struct {
	params    [][]byte
	from, end int // of its Bind and Execute in the program's messages
	steps     int // how many the program then had
}

// set changes a setting for the rest of the transaction. A nil value is the login's.
func (p *program) set(name string, value []byte) {
	last := &p.lastSet
	if len(last.params) > 0 && len(last.params) < 2*len(setLocal) && last.end == len(p.out) && last.steps == len(p.steps) {
		p.out, p.steps = p.out[:last.from], p.steps[:last.steps-1]
	} else {
		last.params = last.params[:0]
	}
	last.params = append(last.params, []byte(name), value)
	statement := &setLocal[len(last.params)/2-1]
	p.prepare(statement, step{})
	last.from = len(p.out)
	p.call(statement, last.params...)
	last.end, last.steps = len(p.out), len(p.steps)
}

// The values of plan_cache_mode. A row that is searched for, or whose parent is, in a partitioned table needs custom plans, since a generic one would lock every partition.
const (
	GenericPlans = "force_generic_plan"
	customPlans  = "force_custom_plan"
)

func searchesPartitions(p *plan.Plan) bool {
	return p.Keyed() && p.Table.Partitioned || slices.ContainsFunc(p.Table.ForeignKeys, func(k catalog.ForeignKey) bool { return k.ParentPartitions > 0 })
}

// planFor gives the next statements the plans that a shape needs. Nil stands for the flush's own, and so spares their planning.
func (p *program) planFor(s *Shape) {
	custom := s != nil && (searchesPartitions(s.Plan) || s.Plan.Code != nil && s.Plan.Code.CustomPlans)
	if custom && !p.customPlans {
		p.set("plan_cache_mode", []byte(customPlans))
	} else if !custom && p.customPlans {
		p.set("plan_cache_mode", []byte(GenericPlans))
	}
	p.customPlans = custom
}
