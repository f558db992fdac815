// Package schema keeps what a node's sessions have learnt of each database: its definitions, and when they may have changed.
package schema

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
)

// Database is what the sessions in one database have learnt of it. It is safe for concurrent use.
type Database struct {
	plain.Prover
	Customs carry.Customs

	reading    chan struct{} // full while a session reads definitions
	usualNames atomic.Pointer[settings.Set]
	turns      atomic.Uint64 // at that, so far
	changed    atomic.Int64  // the plain.Moment of the last DDL through this node
	read       atomic.Int64  // and of the last look-up
	surprised  atomic.Int64  // and of the last NoteSurprise
	timedKeys  timedKeys

	mu                    sync.Mutex
	quietFrom, quietUntil plain.Moment // a span in which no relation has changed
}

// TakeTurn waits for other sessions' look-ups, unless one is stuck, and returns what ends the turn. After DDL, or when many
// backends are new, all want the same one.
func (d *Database) TakeTurn() (end func()) {
	const patience = 200 * time.Millisecond
	for {
		before := d.turns.Load()
		select {
		case d.reading <- struct{}{}:
			d.turns.Add(1)
			return func() { <-d.reading }
		case <-time.After(patience):
			if d.turns.Load() == before {
				return func() {}
			}
		}
	}
}

// NoteRead takes a look-up, and reports whether another has just gone before it.
func (d *Database) NoteRead() (often bool) {
	now := int64(plain.Now())
	last := d.read.Swap(now)
	return last != 0 && now-last < int64(time.Second)
}

// NoteChange follows DDL through this node.
func (d *Database) NoteChange() { d.changed.Store(int64(plain.Now())) }

// LastChange returns when that last came.
func (d *Database) LastChange() plain.Moment { return plain.Moment(d.changed.Load()) }

// NoteSurprise takes the moment at which a backend has heard of a changed relation only within a transaction.
func (d *Database) NoteSurprise(at plain.Moment) { d.surprised.Store(int64(at)) }

// LastSurprise returns the last of those.
func (d *Database) LastSurprise() plain.Moment { return plain.Moment(d.surprised.Load()) }

// NoteQuiet takes a span in which no relation has changed. By it one backend's answer serves all.
func (d *Database) NoteQuiet(from, until plain.Moment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if from > d.quietUntil {
		d.quietFrom, d.quietUntil = from, until
	} else if until >= d.quietFrom {
		d.quietFrom, d.quietUntil = min(d.quietFrom, from), max(d.quietUntil, until)
	}
}

// WasQuiet reports whether a span is known to be so.
func (d *Database) WasQuiet(from, until plain.Moment) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.quietFrom <= from && until <= d.quietUntil
}
