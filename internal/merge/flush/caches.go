package flush

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// A backend takes the values of a sequence with a CACHE several at a time. It may go on with them only while nobody else has
// drawn or set that sequence, or IDs would fall. Otherwise it drops them, and they are lost.

// caches is what a backend has cached of sequences.
type caches struct {
	since time.Duration       // none is older
	ends  map[uint32]position // the last value of each, which is not Readable if it is unknown
}

// position is where a sequence stands.
type position struct {
	Draw
	logsAhead bool // setval ends that, even if it leaves the value as it is
}

const lastValueSQL = "SELECT CASE WHEN pg_catalog.has_sequence_privilege($1, 'USAGE, SELECT'::pg_catalog.text) THEN pg_catalog.pg_sequence_last_value($1::pg_catalog.regclass) END"

var (
	dropSequences   = Statement{SQL: "DISCARD SEQUENCES"}
	lastValue       = Statement{SQL: lastValueSQL, Params: []uint32{pgtype.OIDOID}, light: true}
	lastValueAndLog = Statement{Params: lastValue.Params, SQL: lastValueSQL + `, CASE WHEN pg_catalog.has_sequence_privilege($1, 'SELECT'::pg_catalog.text)
  AND pg_catalog.has_schema_privilege((SELECT relnamespace FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) $1), 'USAGE'::pg_catalog.text)
THEN pg_catalog.query_to_xml(pg_catalog.concat('SELECT FROM ', $1::pg_catalog.regclass, ' WHERE log_cnt OPERATOR(pg_catalog.>) 0'), false, true, '')::pg_catalog.text END`}
)

// cachedDraws yields each draw of some rows from a sequence with a CACHE. Its value means nothing until they have run.
func cachedDraws(rows []*Row) iter.Seq2[*plan.Sequence, Draw] {
	return func(yield func(*plan.Sequence, Draw) bool) {
		for _, r := range rows {
			p := r.Form.Shape.Plan
			for i := 0; p.Caches && i < len(p.Sequences); i++ {
				var drawn Draw
				if i < len(r.Sequences) {
					drawn = r.Sequences[i]
				}
				if p.Sequences[i].Cache > 1 && !yield(&p.Sequences[i], drawn) {
					return
				}
			}
		}
	}
}

// readLastValues queues the steps that fill its result with the last values of some rows' cached sequences.
func (p *program) readLastValues(rows ...*Row) (values map[uint32]position) {
	statement := &lastValue
	if len(rows) > 0 && rows[0].table().facts.RunsQueries {
		statement = &lastValueAndLog
	}
	for s := range cachedDraws(rows) {
		if _, asked := values[s.OID]; asked {
			continue
		} else if values == nil {
			values = map[uint32]position{}
		}
		values[s.OID] = position{}
		p.query(statement, step{onRow: func(p *program, _ *step) error {
			values[s.OID] = position{readDraw(p.values[0]), len(p.values) > 1 && len(p.values[1]) > 0}
			return nil
		}}, binary.BigEndian.AppendUint32(nil, s.OID))
	}
	return values
}

// cachesServe reports whether some rows may have the backend's cached values. That may take a transaction.
func (b *Backend) cachesServe(rows ...*Row) (bool, *failure) {
	for _, r := range rows {
		if r.CachedSince > b.caches.since {
			return false, nil
		}
	}
	some := false
	for s := range cachedDraws(rows) {
		end, has := b.caches.ends[s.OID]
		if some = some || has; has && !end.Readable {
			return false, nil
		}
	}
	if !some {
		return true, nil
	}
	p := &b.program
	p.begin()
	values := p.readLastValues(rows...)
	if failure := p.runHarmless(); b.lost {
		return false, failure
	} else if failure != nil {
		return false, nil
	}
	for oid, last := range values {
		if end, has := b.caches.ends[oid]; has && end != last {
			return false, nil
		}
	}
	return true, nil
}

// readyCaches comes before a transaction in which some rows may draw.
func (b *Backend) readyCaches(now time.Duration, rows ...*Row) *failure {
	if serve, failure := b.cachesServe(rows...); failure != nil {
		return failure
	} else if p := &b.program; !serve {
		p.begin()
		p.call(&dropSequences)
		if failure := p.runHarmless(); failure != nil {
			return failure
		}
		b.caches = caches{since: now, ends: map[uint32]position{}}
	}
	for s := range cachedDraws(rows) { // a known end can stay, since a new cache moves the sequence past it
		if _, has := b.caches.ends[s.OID]; !has {
			b.caches.ends[s.OID] = position{}
		}
	}
	return nil
}

// noteCaches takes the last values that were read behind some rows. One is the end of their cache only if it is near a draw of theirs.
func (b *Backend) noteCaches(rows []*Row, values map[uint32]position) {
	for s, drawn := range cachedDraws(rows) {
		last := values[s.OID]
		if left := (last.Value - drawn.Value) / s.Increment; drawn.Readable && !s.Cycles && left >= 0 && left < s.Cache {
			b.caches.ends[s.OID] = last
		}
	}
}
