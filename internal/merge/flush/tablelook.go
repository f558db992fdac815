package flush

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A table's own check is a statement and a stamp on each backend. A look checks many tables in one statement, and needs neither.
//
// A backend hears of each change to a relation, at the latest when it takes that relation's lock, and a look shows whether it has
// heard of any since its last. So if its looks have been quiet since some time, and a check of a table has begun after that and
// passed, on whichever backend, that table's version still holds. Any other's is compared. What can change without DDL is tested in either case.
//
// The tables for which a look has failed have their own checks for a while, which tell why. See journal/shared-queue.md and journal/tenants-with-code.md.

const (
	// A look costs as much as so many checks.
	minLookedTables = 4
	// That of a table with more relations would cost too much after each ANALYZE of another.
	maxLookedRelations = 16
	// Among many tables with code, one with fewer rows in a flush is not worth a stamp.
	minStampedRows = 8
	ownChecksLast  = time.Second
	// Where relations change all the time, as temporary tables do, stamps are cheaper. So a backend pauses its looks once
	// it has had so many more that were not quiet than that were.
	maxNoise, noisePause = 8, 10 * time.Second
)

// moment is a time that is read as something happens, and so orders events on different backends. A Job's Now is only some time before it.
type moment = time.Duration

var started = time.Now()

func momentOf(t time.Time) moment { return t.Sub(started) }

// series is looks that follow each other on a backend.
type series struct {
	quietSince moment // zero at first, and after one has failed
}

// looks is a backend's.
type looks struct {
	// A look ahead of the rows has a snapshot from before what it hears of, so it must not keep that from the one behind them.
	ahead, behind series
	noise         int
	noisyTill     moment
	pausedTill    moment
}

var (
	lookParams = []uint32{pgtype.OIDOID, pgtype.TextOID, pgtype.TextArrayOID, pgtype.TextArrayOID, pgtype.TextArrayOID, pgtype.OIDArrayOID,
		pgtype.TextArrayOID, pgtype.BoolArrayOID, pgtype.BoolArrayOID, pgtype.BoolArrayOID}
	tablesLook    = Statement{SQL: "SELECT quiet FROM (SELECT " + catalog.QuietSQL + " AS quiet OFFSET 0) AS heard WHERE " + failUnless(catalog.AllHoldSQL, whyChecked), Params: lookParams}
	changedTables = Statement{SQL: "SELECT place FROM (SELECT false AS quiet) AS heard, LATERAL (" + catalog.ChangedSQL + ") AS changed", Params: lookParams}
)

// lookable is what a look needs of a table.
type lookable struct {
	relations, name, setting string
	terms                    []term
}

// newLookable returns nil for a table that needs its own check.
func newLookable(id Identity, t *Table) *lookable {
	facts := t.facts
	if facts.ColumnGrants || len(facts.PolicyRoles) > 0 || len(facts.Relations()) > maxLookedRelations {
		return nil
	}
	l := &lookable{relations: facts.RelationList(), setting: facts.Setting(), terms: append([]term{{sql: t.databaseCheck}}, termsOf(id.Condition)...)}
	if id.Name.Name != "" {
		l.name = id.Name.String()
	}
	return l
}

// mayLook reports whether a look could suit the flush.
func (p *program) mayLook() bool {
	b := p.backend
	return b.patient == nil && (p.isWide() || b.ran.hasMetMany() && !p.job.Leads && len(p.rows) < minStampedRows*len(p.tables))
}

// divide returns the tables that one look can check, and the others. The check of a table with code takes milliseconds to plan,
// and is planned anew whenever any function changes. So a backend that meets many such tables looks at even one.
func (b *Backend) divide(tables []*Table) (looked, others []*Table) {
	now, least := momentOf(time.Now()), minLookedTables
	many := b.ran.hasMetMany() && slices.ContainsFunc(tables, func(t *Table) bool { return t.runsCode })
	if many {
		least = 1
	}
	if len(tables) < least || now < b.looks.pausedTill || now < b.looks.noisyTill && !many {
		return nil, tables
	}
	for _, t := range tables {
		if t.lookable != nil && (many || !t.runsCode) && int64(now) >= t.ownChecksTill.Load() && b.mayCompare(t) &&
			(looked == nil || t.lookable.setting == looked[0].lookable.setting) {
			looked = append(looked, t)
		} else {
			others = append(others, t)
		}
	}
	if len(looked) < least {
		return nil, tables
	}
	return looked, others
}

// stamped returns those of the program's tables that have their own checks.
func (p *program) stamped() []*Table {
	if p.looked == nil {
		return p.tables
	}
	return p.unlooked
}

// lookAtTables queues the check of some tables.
func (p *program) lookAtTables(s *series, tables []*Table) {
	if len(tables) == 0 {
		return
	}
	b, at := p.backend, step{role: forTables}
	asked := map[term]bool{}
	for _, t := range tables {
		for i, term := range t.lookable.terms {
			if !asked[term] {
				asked[term] = true
				p.test(term, step{role: forTables, term: &t.lookable.terms[i]})
			}
		}
	}
	since := s.quietSince
	at.onRow = func(p *program, _ *step) error {
		if len(p.values) != 1 || len(p.values[0]) != 1 {
			return errMismatch
		}
		quiet, now := p.values[0][0] == 1, momentOf(time.Now())
		if s.quietSince = since; !quiet || since == 0 {
			s.quietSince = now
		}
		if s == &b.looks.behind {
			b.looks.count(quiet, now)
			b.checked(tables...)
		}
		return nil
	}
	file := 2
	if s == &b.looks.ahead {
		file = 3
	}
	p.askOfTables(&tablesLook, at, tables, file, since)
}

// askOfTables queues a statement with lookParams. The backend's looks have been quiet since some time, unless that is zero.
func (p *program) askOfTables(statement *Statement, at step, tables []*Table, file int, since moment) {
	texts := func(of func(*Table) string) []byte {
		return arrayOf(tables, pgtype.TextOID, func(dst []byte, t *Table) []byte { return append(dst, of(t)...) })
	}
	truths := func(of func(*Table) bool) []byte {
		return arrayOf(tables, pgtype.BoolOID, func(dst []byte, t *Table) []byte {
			if of(t) {
				return append(dst, 1)
			}
			return append(dst, 0)
		})
	}
	p.query(statement, at, appendInt32(nil, file), []byte(tables[0].lookable.setting),
		texts(func(t *Table) string { return t.lookable.relations }),
		texts(func(t *Table) string { return t.facts.Version }),
		texts(func(t *Table) string { return t.lookable.name }),
		arrayOf(tables, pgtype.OIDOID, func(dst []byte, t *Table) []byte { return binary.BigEndian.AppendUint32(dst, t.facts.OID) }),
		texts(func(t *Table) string { return t.facts.Schema }),
		truths(func(t *Table) bool { return t.facts.RowSecurity }),
		truths(func(t *Table) bool { return t.facts.Readable }),
		truths(func(t *Table) bool { return since != 0 && moment(t.confirmed.Load()) > since }))
}

func arrayOf(tables []*Table, element uint32, appendValue func([]byte, *Table) []byte) []byte {
	dst, mark := value.BeginArray(nil, element)
	for _, t := range tables {
		dst = endValue(appendValue(appendInt32(dst, 0), t), len(dst))
	}
	return value.EndArray(dst, mark, len(tables))[4:]
}

func (l *looks) count(quiet bool, now moment) {
	if quiet {
		l.noise = max(0, l.noise-1)
	} else if l.noise++; l.noise == maxNoise {
		l.noise, l.noisyTill = 0, now+noisePause
	}
}

// lookFailed returns those of some tables for which their look may have failed, and has them use their own checks.
// So does the backend, unless it is one of them that has changed.
func (b *Backend) lookFailed(tables []*Table, f *failure) (suspects []*Table) {
	b.looks.ahead, b.looks.behind = series{}, series{} // what it has heard is lost
	b.distrustPlans(tables...)
	switch p := &b.program; {
	case f.step.term != nil && refutes(f.err):
		suspects = slices.DeleteFunc(slices.Clone(tables), func(t *Table) bool { return !slices.Contains(t.lookable.terms, *f.step.term) })
	case wire.HasCode(f.err, codeCheckFailed):
		p.begin()
		p.askOfTables(&changedTables, step{onRow: func(p *program, _ *step) error {
			place, ok := int32At(p.values, 0)
			if !ok || place < 1 || place > len(tables) {
				return errMismatch
			}
			suspects = append(suspects, tables[place-1])
			return nil
		}}, tables, 0, 0)
		p.runHarmless() // if that fails, the next look does too
	default: // as without the right to one of its functions
		b.looks.pausedTill = momentOf(time.Now()) + noisePause
	}
	if suspects == nil {
		suspects = tables
	}
	for _, t := range suspects {
		t.ownChecksTill.Store(int64(momentOf(time.Now()) + ownChecksLast))
	}
	return suspects
}
