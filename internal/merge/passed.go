package merge

import (
	"sync"
	"sync/atomic"

	"pgcarpool/internal/sqltext"
)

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
	// A key that is only looked up needs no copy of the name.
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

func (l *passedLog) report() (list []ShapeInfo) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for key, count := range l.counts {
		list = append(list, ShapeInfo{
			Database: key.database, User: key.user, Table: key.table, Statement: "INSERT INTO " + key.table + " ...",
			Reason: key.reason, Passed: count.Load(),
		})
	}
	return list
}

// targetOf returns the table's name, as written, in a statement that starts with INSERT INTO.
func targetOf(sql []byte, dialect sqltext.Dialect) []byte {
	const longest = 2*63 + 5 // two quoted names and a dot
	isName := func(t sqltext.Token) bool { return t.Kind == sqltext.Word || t.Kind == sqltext.QuotedIdent }
	lexer := sqltext.NewLexer(sql, dialect)
	lexer.Next() // INSERT
	lexer.Next() // INTO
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
