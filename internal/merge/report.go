package merge

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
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

// shapeStats counts what one statement has done, through any DDL. Times are sums over rows, in nanoseconds.
type shapeStats struct {
	rows, flushes, rolledBack, replayed atomic.Int64
	parkedTime, flushTime               atomic.Int64
}

// statsLog holds the counts of a bounded number of statements.
type statsLog struct {
	mu     sync.Mutex
	byName map[ShapeInfo]*shapeStats // whose counts are zero
}

const maxStats = 10_000

// of returns the counts of a statement. When the log is full, it forgets those with the fewest rows.
func (l *statsLog) of(login backend.Login, table, sql string) *shapeStats {
	statement, _ := sqltext.Redact([]byte(sql), sqltext.Dialect{StandardStrings: true}) // lifting leaves some literals
	key := ShapeInfo{Database: login.Database, User: login.User, Table: table, Statement: statement}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byName == nil {
		l.byName = map[ShapeInfo]*shapeStats{}
	}
	if l.byName[key] == nil {
		MakeRoom(l.byName, maxStats, func(s *shapeStats) int64 { return s.rows.Load() })
		l.byName[key] = new(shapeStats)
	}
	return l.byName[key]
}

// MakeRoom drops the half of a full map that counts least.
func MakeRoom[K comparable, V any](m map[K]V, limit int, count func(V) int64) {
	if len(m) < limit {
		return
	}
	counts := map[K]int64{} // which hold still while they are sorted
	for key, v := range m {
		counts[key] = count(v)
	}
	keys := slices.SortedFunc(maps.Keys(m), func(a, b K) int { return cmp.Compare(counts[a], counts[b]) })
	for _, key := range keys[:len(keys)/2] {
		delete(m, key)
	}
}

// Shapes lists what has merged and what has not, in no order.
func (e *Engine) Shapes() []ShapeInfo {
	list := e.passed.report()
	e.stats.mu.Lock()
	defer e.stats.mu.Unlock()
	for info, s := range e.stats.byName {
		info.Rows, info.Flushes, info.RolledBack, info.Replayed = s.rows.Load(), s.flushes.Load(), s.rolledBack.Load(), s.replayed.Load()
		info.ParkedTime, info.FlushTime = time.Duration(s.parkedTime.Load()), time.Duration(s.flushTime.Load())
		if info.FlushTime > 0 || info.Replayed > 0 { // or else it was only described
			list = append(list, info)
		}
	}
	return list
}
