package merge

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// These bound passedLog's maps.
const (
	maxPassed  = 1000
	maxSchemas = 100_000
)

// written is a table's name as one login writes it.
type written struct {
	database, user string
	name           sqltext.Name
}

type passedKey struct {
	written
	verb   sqltext.Verb
	reason string
}

// passedLog counts the inserts that did not merge.
type passedLog struct {
	mu      sync.RWMutex
	counts  map[passedKey]*atomic.Int64
	schemas map[written]string // in which unqualified names were last found
}

func (l *passedLog) add(s scope, table sqltext.Name, verb sqltext.Verb, reason string) {
	key := passedKey{written{s.login.Database, s.login.User, table}, verb, reason}
	l.mu.RLock()
	count := l.counts[key]
	l.mu.RUnlock()
	if count == nil {
		count = l.open(key)
	}
	count.Add(1)
}

func (l *passedLog) open(key passedKey) *atomic.Int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.counts == nil {
		l.counts = map[passedKey]*atomic.Int64{}
	}
	if l.counts[key] == nil {
		MakeRoom(l.counts, maxPassed, (*atomic.Int64).Load)
		l.counts[key] = new(atomic.Int64)
	}
	return l.counts[key]
}

// found records the schema in which a name was found, so that it is reported as a shape's table is.
func (l *passedLog) found(s scope, name sqltext.Name, schema string) {
	if name.Schema != "" {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.schemas == nil || len(l.schemas) >= maxSchemas {
		l.schemas = map[written]string{}
	}
	l.schemas[written{s.login.Database, s.login.User, name}] = schema
}

func (l *passedLog) report() (list []ShapeInfo) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for key, count := range l.counts {
		table := key.name.Name
		if schema := cmp.Or(key.name.Schema, l.schemas[key.written]); schema != "" {
			table = schema + "." + table
		}
		statement := key.verb.Head() + table + " ..."
		if key.verb == sqltext.Calls {
			statement = "SELECT " + table + "(...)"
		}
		list = append(list, ShapeInfo{
			Database: key.database, User: key.user, Table: table, Statement: statement,
			Reason: key.reason, Passed: count.Load(),
		})
	}
	return list
}
