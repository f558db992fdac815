package flush

import (
	"encoding/binary"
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
// A look that fails does not say for which table, so those then have their own checks for a while. See journal/shared-queue.md.

const (
	// A look costs as much as so many checks.
	minLookedTables = 4
	// That of a table with more relations would cost too much after each ANALYZE of another.
	maxLookedRelations = 16
	ownChecksLast      = time.Second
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
	pausedTill    moment
}

var tablesLook = Statement{
	SQL: "SELECT quiet FROM (SELECT " + catalog.QuietSQL + " AS quiet OFFSET 0) AS heard WHERE " + failUnless(catalog.AllHoldSQL, whyChecked),
	Params: []uint32{pgtype.OIDOID, pgtype.TextOID, pgtype.TextArrayOID, pgtype.TextArrayOID, pgtype.TextArrayOID, pgtype.OIDArrayOID,
		pgtype.TextArrayOID, pgtype.BoolArrayOID, pgtype.BoolArrayOID, pgtype.BoolArrayOID},
}

// lookable is what a look needs of a table.
type lookable struct{ relations, name, setting, condition string }

// newLookable returns nil for a table that needs its own check.
func newLookable(id Identity, facts *catalog.Table) *lookable {
	if id.RunsCode || facts.ColumnGrants || len(facts.PolicyRoles) > 0 || len(facts.Relations()) > maxLookedRelations {
		return nil
	}
	l := &lookable{relations: facts.RelationList(), name: id.Name.String(), setting: facts.Setting()}
	if id.Condition != "" {
		l.condition = "SELECT WHERE " + failUnless(id.Condition, whyChecked)
	}
	return l
}

// divide returns the tables that one look can check, and the others.
func (b *Backend) divide(tables []*Table) (looked, others []*Table) {
	now := momentOf(time.Now())
	if len(tables) < minLookedTables || now < b.looks.pausedTill {
		return nil, tables
	}
	for _, t := range tables {
		if t.lookable != nil && int64(now) >= t.ownChecksTill.Load() && b.mayCompare(t) &&
			(looked == nil || t.lookable.setting == looked[0].lookable.setting) {
			looked = append(looked, t)
		} else {
			others = append(others, t)
		}
	}
	if len(looked) < minLookedTables {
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
	asked := map[string]bool{"": true}
	for _, t := range tables {
		for _, sql := range [...]string{t.databaseCheck, t.lookable.condition} {
			if !asked[sql] {
				asked[sql] = true
				p.query(b.constant(sql), at)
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
	file := 2
	if s == &b.looks.ahead {
		file = 3
	}
	p.query(&tablesLook, at, appendInt32(nil, file), []byte(tables[0].lookable.setting),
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
		l.noise, l.pausedTill = 0, max(l.pausedTill, now+noisePause)
	}
}

// lookFailed has some tables use their own checks, and the backend too unless it is one of them that has changed.
func (b *Backend) lookFailed(tables []*Table, err error) {
	now := momentOf(time.Now())
	for _, t := range tables {
		t.ownChecksTill.Store(int64(now + ownChecksLast))
	}
	b.looks.ahead, b.looks.behind = series{}, series{} // what it has heard is lost
	if !wire.HasCode(err, codeCheckFailed) {           // as without the right to one of its functions
		b.looks.pausedTill = now + noisePause
	}
}
