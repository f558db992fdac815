package flush

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// To the planner all indexes of a small table cost the same, and a flush's plans last until the table is analyzed. So a flush that
// searches tables first asks whether they have outgrown its backend's plans. If so, it has custom ones, and the next flush gets new ones.

// Sizes are in rows.
const (
	leastSize   = 256     // any smaller table counts as this
	outgrownBy  = 8       // times its size
	settledSize = 1 << 20 // a plan for so many is not outgrown

	maxSizes  = 1 << 16 // that a backend remembers
	sizesLast = 100 * time.Millisecond
	// discardCost, for each prepared statement, must pass before dropOutgrown drops all plans again.
	discardCost = 10 * time.Millisecond
)

// sizesStatement takes relations, whether each is locked, and the size from which each is outgrown.
// The statistics lag by seconds, but need no lock that the rows might do without.
var sizesStatement = Statement{
	SQL: `SELECT size, CASE WHEN pg_catalog.int8gt(size, bound) THEN pg_catalog.set_config('plan_cache_mode', '` + customPlans + `', true) END FROM (
  SELECT bound, CASE WHEN locked THEN pg_catalog.int84div(pg_catalog.pg_relation_size(r::pg_catalog.regclass, 'main'), 128) ELSE pg_catalog.pg_stat_get_live_tuples(r) END AS size
  FROM (SELECT pg_catalog.unnest($1) AS r, pg_catalog.unnest($2) AS locked, pg_catalog.unnest($3) AS bound) AS given OFFSET 0) AS sized`,
	Params: []uint32{pgtype.OIDArrayOID, pgtype.BoolArrayOID, pgtype.Int8ArrayOID}, light: true,
}

// growth is what a backend knows of the sizes for which it has planned.
type growth struct {
	sizes     map[gauge]size
	refused   bool // its role may not ask
	dropsAll  bool // a plan of a foreign key or a function is outgrown, and those go only with all others
	droppedAt time.Duration
}

// gauge is a relation, and how it is measured.
type gauge struct {
	oid    uint32
	locked bool
}

type size struct {
	least   int64 // since its plans last went. The server may have planned again at any time.
	askedAt time.Duration
}

// question is about a relation that a table's rows search.
type question struct {
	gauge
	table *Table
	own   bool // only the table's own statements do
	bound int64
}

// appendQuestions appends those about a shape whose last answer is old.
func (g *growth) appendQuestions(list []question, s *shaped, now time.Duration) []question {
	facts := s.Table.facts
	ask := func(oid uint32, own bool) {
		q := question{gauge{oid, own && s.locked && oid == facts.OID}, s.Table, own, math.MaxInt64}
		last, known := g.sizes[q.gauge]
		if known && last.least < settledSize {
			q.bound = outgrownBy * max(last.least, leastSize)
		}
		if !known || now >= last.askedAt+sizesLast {
			list = append(list, q)
		}
	}
	if (s.Plan.Keyed() || s.on != 0) && len(facts.Members) <= maxRelationsInFlush && !searchesPartitions(s.Plan) {
		for _, oid := range facts.Members {
			ask(oid, true)
		}
	}
	for i := range facts.ForeignKeys {
		ask(facts.ForeignKeys[i].Parent, false)
	}
	if code := s.Plan.Code; code != nil {
		for _, oid := range code.Read {
			ask(oid, false)
		}
	}
	return list
}

// testGrowth queues the questions that are due.
func (p *program) testGrowth() {
	var list []question
	for i := 0; i < len(p.shapes) && !p.backend.growth.refused && p.backend.patient == nil; i++ {
		list = p.backend.growth.appendQuestions(list, &p.shapes[i], p.job.Now)
	}
	if list == nil {
		return
	}
	oids, oidsMark := value.BeginArray(nil, pgtype.OIDOID)
	locks, locksMark := value.BeginArray(nil, pgtype.BoolOID)
	bounds, boundsMark := value.BeginArray(nil, pgtype.Int8OID)
	for _, q := range list {
		oids = binary.BigEndian.AppendUint32(appendInt32(oids, 4), q.oid)
		if locks = append(appendInt32(locks, 1), 0); q.locked {
			locks[len(locks)-1] = 1
		}
		bounds = binary.BigEndian.AppendUint64(appendInt32(bounds, 8), uint64(q.bound))
	}
	n := len(list)
	p.query(&sizesStatement, step{role: forGrowth, onRow: takeSizes(list)},
		value.EndArray(oids, oidsMark, n)[4:], value.EndArray(locks, locksMark, n)[4:], value.EndArray(bounds, boundsMark, n)[4:])
}

func takeSizes(list []question) func(*program, *step) error {
	return func(p *program, _ *step) error {
		if p.returned > len(list) || len(p.values) != 2 {
			return errMismatch
		}
		if len(p.values[0]) == 8 { // or the relation is gone
			p.backend.noteSize(&list[p.returned-1], int64(binary.BigEndian.Uint64(p.values[0])), p.job.Now)
		}
		return nil
	}
}

func (b *Backend) noteSize(q *question, rows int64, now time.Duration) {
	g := &b.growth
	if g.sizes == nil {
		g.sizes = map[gauge]size{}
	}
	outgrown := rows > q.bound
	if last, known := g.sizes[q.gauge]; known && !outgrown {
		rows = min(rows, last.least)
	}
	g.sizes[q.gauge] = size{rows, now}
	if g.dropsAll = g.dropsAll || outgrown && !q.own || len(g.sizes) > maxSizes; !outgrown {
		return
	}
	for s := range b.prepared {
		if t := s.table; t != nil && t.facts.OID == q.table.facts.OID && s != &t.check {
			b.brief = append(b.brief, s)
		}
	}
}

// dropOutgrown comes before a flush. It may take a transaction.
func (b *Backend) dropOutgrown(now time.Duration) *failure {
	g, p := &b.growth, &b.program
	if !g.dropsAll || g.droppedAt != 0 && now < g.droppedAt+time.Duration(len(b.prepared))*discardCost {
		return nil
	}
	p.begin()
	p.query(&discardPlans, step{role: forPlans})
	failure := p.runHarmless()
	if b.discards++; failure == nil {
		*g = growth{droppedAt: now}
	}
	return failure
}
