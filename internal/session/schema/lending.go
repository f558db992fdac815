package schema

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// On a lent backend a reset gives the wrong value. A cast, or a name that DDL changes and changes back, can lead a statement to any code
// for a moment, and leaves no trace. So backends are lent only in a database that has no code that may reset. See journal/lent-backends.md.

// barredFor is how long nothing is lent before the database is asked again.
const barredFor = plain.Moment(10 * time.Second)

type lending struct {
	open        atomic.Bool
	barredUntil atomic.Int64 // a plain.Moment

	mu      sync.Mutex // held while the database is asked, so that those who wait share the next answer
	resets  catalog.Resets
	asked   plain.Moment
	churned *string // the version of the functions, while those may keep changing
}

// read has mu held.
func (l *lending) read(ask catalog.Ask, since plain.Moment) (err error) {
	if now := plain.Now(); l.asked <= since {
		if l.resets, err = catalog.ReadResets(ask, l.resets, plain.KnownExtensions()); err == nil {
			l.asked = now
		}
	}
	return err
}

func (l *lending) isBarred() bool { return int64(plain.Now()) < l.barredUntil.Load() }

func (l *lending) bar(lasts plain.Moment) {
	l.barredUntil.Store(int64(plain.Now() + lasts))
	l.open.Store(false)
}

// MayLend reports whether a statement on a lent backend is likely to be confirmed. It seldom asks.
func (d *Database) MayLend(ask func() catalog.Ask) bool {
	l := &d.lending
	if barred := l.isBarred(); barred || l.open.Load() {
		return !barred
	}
	since, asks := plain.Now(), ask()
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.open.Load() || l.isBarred():
	case l.read(asks, since) != nil:
		l.bar(plain.Moment(time.Second))
	case l.churned != nil && *l.churned != l.resets.Functions:
		l.churned = new(l.resets.Functions)
		l.bar(barredFor)
	case l.resets.Found:
		l.bar(barredFor)
	default:
		l.churned = nil
		l.open.Store(true)
	}
	return l.open.Load() && !l.isBarred()
}

// LacksResets reports whether the server shows that the database has no such code now.
func (d *Database) LacksResets(ask catalog.Ask) bool {
	l, since := &d.lending, plain.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.read(ask, since) != nil {
		return false
	} else if l.resets.Found {
		l.bar(barredFor)
	}
	return !l.resets.Found
}

// NoteChurn follows a statement that was refused since code changed while it ran. Nothing is lent until the functions have been left alone for a while.
func (d *Database) NoteChurn() {
	l := &d.lending
	l.mu.Lock()
	defer l.mu.Unlock()
	l.churned = new(l.resets.Functions)
	l.bar(barredFor)
}

// NoteStatement takes one that is about to run on any backend. That may keep a domain's check that resets, for a later statement to meet as the domain is dropped.
func (d *Database) NoteStatement(v *plain.Verdict) {
	if n := len(v.Domains); n > 0 && v.Domains[n-1] >= catalog.FirstUserOID && (len(v.Defaults) > 0 || v.Kinds.Has(plain.MayReset|plain.ShowsOrigins)) {
		d.lending.bar(barredFor)
	}
}
