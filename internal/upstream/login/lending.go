package login

import (
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// Lending says whether a login's reads should ride on backends that have not logged in with their clients' startup parameters.
// That spares logins, but takes a further kind of backend, and a convoy for each read. So it lasts only while the sets of
// parameters are short of backends. The exported methods need no lock. See journal/lent-backends.md.
type Lending struct {
	scarce, cramped atomic.Bool
	active, used    atomic.Bool

	dials int       // that could have been spared
	since time.Time // the first of those
	until time.Time
}

const (
	backendsForEachSet = 4 // with fewer, some set is always short of one

	// Lending begins with so many dials within a time, and ends when it has not been used for a while.
	dialsToLend, dialsWithin = 3, 5 * time.Second
	lendsFor                 = 30 * time.Second
)

// Scarce reports whether the node has too few backends for all sets of parameters.
func (l *Lending) Scarce() bool { return l.scarce.Load() }

// LendsProfiles reports whether a backend with a new client's parameters may not last until its first statement.
func (l *Lending) LendsProfiles() bool { return l.Scarce() || l.cramped.Load() }

// Lends reports whether a read should take a lent backend, and notes that it does.
func (l *Lending) Lends() bool {
	if !l.active.Load() {
		return false
	} else if !l.used.Load() {
		l.used.Store(true)
	}
	return true
}

// Advice is what sessions may read of an account without its owner's lock.
type Advice struct {
	Lending
	Unmerged atomic.Bool // see ledger.Unmerged
}

// Advice returns the account's.
func (a *Account) Advice() *Advice { return &a.advice }

// NoteDial takes one for a request that could have done with a lent backend.
func (l *Lending) NoteDial(now time.Time) {
	if now.Sub(l.since) > dialsWithin {
		l.dials, l.since = 0, now
	}
	if l.dials++; l.dials >= dialsToLend && l.Scarce() {
		l.until = now.Add(lendsFor)
		l.active.Store(true)
	}
}

// tendLending follows a change of the clients, the budget or the time.
func (a *Account) tendLending(now time.Time) {
	l := &a.advice.Lending
	backends, fleet := a.all.ledger.Limit(ledger.Session), a.all.ledger.Limits().Nodes >= ledger.ManyNodes
	outnumbered := a.all.startups > backends
	l.cramped.Store(outnumbered || fleet && backends < backendsForEachSet)
	l.scarce.Store(len(a.byStartup) > 1 && a.all.startups*backendsForEachSet > backends && !a.group.Limited())
	if l.used.Swap(false) || outnumbered { // among many nodes turns are long, so dialsToLend would come only after seconds of waiting
		l.until = now.Add(lendsFor)
	}
	l.active.Store(l.Scarce() && now.Before(l.until))
}
