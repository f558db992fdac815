package merge

import (
	"strings"
	"time"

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
	for _, s := range append(e.cache.liveShapes(), e.shared.liveShapes()...) {
		if s.stats.flushTime.Load() == 0 && s.stats.replayed.Load() == 0 {
			continue // it was only described
		}
		list = append(list, s.report())
	}
	return append(list, e.passed.report()...)
}

func (s *shape) report() ShapeInfo {
	return ShapeInfo{
		Database:   s.scope.login.Database,
		User:       s.scope.login.User,
		Table:      s.plan.Table.QualifiedName(),
		Statement:  s.sample,
		Rows:       s.stats.rows.Load(),
		Flushes:    s.stats.flushes.Load(),
		RolledBack: s.stats.rolledBack.Load(),
		Replayed:   s.stats.replayed.Load(),
		ParkedTime: time.Duration(s.stats.parkedTime.Load()),
		FlushTime:  time.Duration(s.stats.flushTime.Load()),
	}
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
