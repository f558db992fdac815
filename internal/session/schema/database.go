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
	Customs   carry.Customs
	RoleNames sync.Map // by their OIDs, of the roles whose names have had to be read anew

	turns      turns
	usualNames atomic.Pointer[settings.Set]
	changed    atomic.Int64 // the plain.Moment of the last DDL through this node
	read       atomic.Int64 // and of the last look-up
	surprised  atomic.Int64 // and of the last NoteSurprise
	timedKeys  timedKeys

	mu                    sync.Mutex
	quietFrom, quietUntil plain.Moment // a span in which no relation has changed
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
