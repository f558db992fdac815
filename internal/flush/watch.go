package flush

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/plan"
)

// Watch spares mixed flushes most of their reading of the catalog. It lists the
// relations that they write in one database, and is safe for concurrent use.
//
// Each backend has one statement that names them all, with a stamp as in Table. If
// any backend has compared a table's version since this one got its stamp, and the
// stamp still stands, the table is unchanged. A changed stamp fails nothing: it
// only has every table compared, as without a Watch. So ANALYZE costs no rollback.
type Watch struct {
	mu   sync.Mutex
	list *watchList
}

// watchList only grows.
type watchList struct {
	began     time.Time
	relations []uint32
	places    map[uint32]int // in relations, counted from 1
}

const (
	// A list that has maxWatched relations takes no more, and is begun afresh once it is watchLasts old.
	maxWatched = 4096
	watchLasts = 5 * time.Minute
	// Parsing the names of this many relations costs less than comparing one table.
	namesAComparison = 8
	// The server parses the statement again after each change, so a backend then leaves it alone for a while.
	watchRests = 500 * time.Millisecond
)

// watchedSetting is true for the rest of a transaction in which the stamp stood.
const watchedSetting = "'pgcarpool.watched'"

// watcher is a backend's part in a Watch.
type watcher struct {
	list      *watchList
	named     int // how many of its relations statement names
	missed    int // tables compared because it does not name them
	statement *Statement

	stamp     []byte
	stamped   time.Time // when that was received
	restsTill time.Time
}

// enlist adds the tables' relations to the list, and returns the place of each table's last. That is past the end if there is no room.
func (w *Watch) enlist(tables []*Table, places []int, now time.Time) (*watchList, []uint32, []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.list == nil || len(w.list.relations) == maxWatched && now.Sub(w.list.began) > watchLasts {
		w.list = &watchList{began: now, places: map[uint32]int{}}
	}
	for _, t := range tables {
		last := 0
		for _, oid := range t.facts.Members {
			last = max(last, w.list.add(oid))
		}
		places = append(places, last)
	}
	return w.list, w.list.relations, places
}

func (l *watchList) add(oid uint32) (place int) {
	if place, listed := l.places[oid]; listed {
		return place
	}
	if len(l.relations) == maxWatched {
		return maxWatched + 1
	}
	l.relations = append(l.relations, oid)
	l.places[oid] = len(l.relations)
	return len(l.relations)
}

// cover moves to the front those of the tables that are unchanged if the stamp stands, and counts them.
// It also returns the statement to close, if the backend's has just been replaced.
func (w *watcher) cover(watch *Watch, tables []*Table, now time.Time) (covered int, retired *Statement) {
	var buf [64]int
	list, relations, places := watch.enlist(tables, buf[:0], now)
	if list != w.list {
		retired, *w = w.statement, watcher{list: list}
	}
	for i, t := range tables {
		switch compared := t.compared.Load(); {
		case places[i] > len(relations):
		case places[i] > w.named:
			w.missed++
		case w.stamp != nil && compared != nil && compared.After(w.stamped):
			tables[covered], tables[i] = tables[i], tables[covered]
			covered++
		}
	}
	if w.missed*namesAComparison < len(relations) {
		return covered, retired
	}
	if retired == nil {
		retired = w.statement
	}
	*w = watcher{list: list, named: len(relations), statement: watchStatement(relations)}
	return 0, retired
}

// watchStatement takes the stamp that should stand, and returns the one that does.
// The planner drops its list, but only after the statement has come to depend on it.
func watchStatement(relations []uint32) *Statement {
	names := make([]string, len(relations))
	for i, oid := range relations {
		names[i] = plan.Regclass(oid)
	}
	return &Statement{
		SQL: `SELECT 'now'::pg_catalog.timestamptz, pg_catalog.set_config(` + watchedSetting + `, ($1 = 'now')::pg_catalog.text, true)
WHERE true OR ARRAY[` + strings.Join(names, ", ") + `] IS NULL`,
		Params: []uint32{pgtype.TimestamptzOID},
	}
}

// saw takes the stamp that the statement has returned.
func (w *watcher) saw(stamp []byte) {
	if bytes.Equal(stamp, w.stamp) {
		return
	}
	now := time.Now()
	if w.stamp != nil {
		w.restsTill = now.Add(watchRests)
	}
	w.stamp, w.stamped = slices.Clone(stamp), now
}
