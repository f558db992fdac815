package merge

import (
	"strconv"
	"sync/atomic"
	"time"
)

// The database is asked for its load after so long, and so many of the node's own rows. With fewer, no row
// would wait for company anyway.
const (
	loadInterval = 200 * time.Millisecond
	loadRows     = 64
)

// writtenSQL counts the rows that the server has ever written. A backend adds its own to that count once a
// second, so this one, which is likely the node's busiest, is told to do so now.
const writtenSQL = `SELECT pg_catalog.sum(pg_catalog.pg_stat_get_db_tuples_inserted(oid) + pg_catalog.pg_stat_get_db_tuples_updated(oid))::pg_catalog.text
FROM pg_catalog.pg_database, pg_catalog.pg_stat_force_next_flush()`

// load estimates the rows a second that the database takes from all nodes together. A node cannot tell that
// from its own rows: a sixteenth of a heavy load looks like all of a light one.
type load struct {
	rate   atomic.Int64
	own    atomic.Int64 // rows flushed since the last reading
	read   instant
	asking atomic.Bool // whoever sets it owns written

	written int64 // at the last reading; zero if that failed
}

// noteFlushed counts the rows of a flight that has released its backend, and now and then reads the load.
func (e *Engine) noteFlushed(in scope, rows int) {
	l := &e.load
	if l.own.Add(int64(rows)) < loadRows || e.now()-l.read.load() < loadInterval || !l.asking.CompareAndSwap(false, true) {
		return
	}
	e.spawn(func() {
		defer l.asking.Store(false)
		if backend, err := e.acquire(e.noWait, in); err == nil {
			text, _ := backend.Query(writtenSQL, "")
			backend.release()
			written, _ := strconv.ParseInt(string(text), 10, 64)
			l.record(e.now(), written)
		}
	})
}

// record takes the server's count. The node's own rows are a floor, for where statistics are off or reset.
func (l *load) record(now time.Duration, written int64) {
	rows := l.own.Swap(0)
	if l.written > 0 {
		rows = max(rows, written-l.written)
	}
	rate := float64(rows) / (now - l.read.load()).Seconds()
	l.rate.Store((l.rate.Load() + int64(rate)) / 2)
	l.written = written
	l.read.store(now)
}
