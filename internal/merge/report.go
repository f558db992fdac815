package merge

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/sqltext"
)

// ShapeInfo describes a shape, or the inserts into one table that passed through for one reason.
type ShapeInfo struct {
	Database, User string
	Table          string
	Statement      string // without values
	Reason         string // why it does not merge; empty if it does

	Rows       int64 // in committed flushes
	Flushes    int64 // that committed
	RolledBack int64
	Replayed   int64
	Passed     int64
	// Sums over all rows.
	ParkedTime, FlushTime time.Duration
}

// Shapes lists what has merged and what has not, in no order.
func (e *Engine) Shapes() []ShapeInfo {
	var list []ShapeInfo
	for _, s := range e.cache.liveShapes() {
		if s.stats.flushTime.Load() == 0 && s.stats.replayed.Load() == 0 {
			continue // it was only described
		}
		list = append(list, ShapeInfo{
			Database: s.scope.login.Database, User: s.scope.login.User, Table: s.plan.Table.QualifiedName(), Statement: s.sample,
			Rows: s.stats.rows.Load(), Flushes: s.stats.flushes.Load(), RolledBack: s.stats.rolledBack.Load(),
			Replayed:   s.stats.replayed.Load(),
			ParkedTime: time.Duration(s.stats.parkedTime.Load()), FlushTime: time.Duration(s.stats.flushTime.Load()),
		})
	}
	e.passed.mu.RLock()
	defer e.passed.mu.RUnlock()
	for key, count := range e.passed.counts {
		list = append(list, ShapeInfo{
			Database: key.database, User: key.user, Table: key.table, Statement: "INSERT INTO " + key.table + " ...",
			Reason: key.reason, Passed: count.Load(),
		})
	}
	return list
}

// withoutValues masks the literals that lifting leaves in a statement.
func withoutValues(sql string) string {
	var out strings.Builder
	lexer, copied := sqltext.NewLexer([]byte(sql), sqltext.Dialect{StandardStrings: true}), 0
	for t := lexer.Next(); t.Kind != sqltext.EOF; t = lexer.Next() {
		if t.Kind == sqltext.String || t.Kind == sqltext.BitString || t.Kind == sqltext.Number || t.Kind == sqltext.Invalid {
			out.WriteString(sql[copied:t.Start] + "?")
			copied = t.End
		}
	}
	return out.String() + sql[copied:]
}

// maxPassed bounds passedLog, which starts afresh when it is full.
const maxPassed = 1000

type passedKey struct{ database, user, table, reason string }

// passedLog counts the inserts that did not merge.
type passedLog struct {
	mu     sync.RWMutex
	counts map[passedKey]*atomic.Int64
}

func (l *passedLog) add(s scope, sql []byte, reason string) {
	table := targetOf(sql, s.dialect)
	l.mu.RLock()
	count := l.counts[passedKey{s.login.Database, s.login.User, string(table), reason}]
	l.mu.RUnlock()
	if count == nil {
		count = l.open(passedKey{s.login.Database, s.login.User, string(table), reason})
	}
	count.Add(1)
}

func (l *passedLog) open(key passedKey) *atomic.Int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.counts == nil || len(l.counts) >= maxPassed {
		l.counts = map[passedKey]*atomic.Int64{}
	}
	if l.counts[key] == nil {
		l.counts[key] = new(atomic.Int64)
	}
	return l.counts[key]
}

// targetOf returns the table's name, as written, in a statement that starts with INSERT INTO.
func targetOf(sql []byte, dialect sqltext.Dialect) []byte {
	const longest = 2*63 + 5
	isName := func(t sqltext.Token) bool { return t.Kind == sqltext.Word || t.Kind == sqltext.QuotedIdent }
	lexer := sqltext.NewLexer(sql, dialect)
	lexer.Next()
	lexer.Next()
	name := lexer.Next()
	if !isName(name) {
		return nil
	}
	if lexer.Is(lexer.Next(), ".") {
		if last := lexer.Next(); isName(last) {
			name.End = last.End
		}
	}
	return sql[name.Start:min(name.End, name.Start+longest)]
}

// Explanation says whether a statement merges.
type Explanation struct {
	Merges bool
	SQL    string // the merged statement, without its optional guards
	Reason string // why not
	Hint   string // what would change that; may be empty
}

// Explain plans sql for a login and its settings. It writes nothing to the database.
func (e *Engine) Explain(ctx context.Context, login backend.Login, settings backend.Settings, sql string) (Explanation, error) {
	profile, err := e.pool.Profile(ctx, login, settings)
	if err != nil {
		return Explanation{}, err
	}
	dialect := sqltext.DialectOf(profile.Param)
	var lifted sqltext.Lifted
	if err := lifted.Lift([]byte(sql), dialect, false); err != nil {
		return Explanation{Reason: err.Error()}, nil
	}
	p, err := e.study(ctx, newScope(login, settings, dialect).Value(), newForm(&lifted, nil, nil))
	if refusal, ok := errors.AsType[*plan.Refusal](err); ok {
		return Explanation{Reason: refusal.Reason, Hint: refusal.Hint}, nil
	} else if err != nil {
		return Explanation{}, err
	}
	if e.switches.off(p.plan.Table) {
		return Explanation{Reason: reasonOff, Hint: "Take it out of no-merge, or run ENABLE MERGING in the console."}, nil
	}
	return Explanation{Merges: true, SQL: p.plan.SQL(0)}, nil
}
