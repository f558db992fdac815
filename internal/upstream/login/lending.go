package login

import (
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// Lending says whether a login's clients should use backends that have not logged in with their startup parameters.
// That spares logins, but costs a round trip for each statement. So it lasts only while the sets of parameters are short of
// backends. A transaction may be refused a later statement, so it is lent one only once they evict each other.
// The exported methods need no lock. See journal/lent-backends.md.
type Lending struct {
	scarce, cramped, unfit atomic.Bool
	lone, longer           demand // of single statements, and of all other transactions
}

// demand is whether one kind of request is lent backends.
type demand struct {
	active, used atomic.Bool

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

func (l *Lending) of(loan ledger.Loan) *demand {
	if loan == ledger.LoneLoan {
		return &l.lone
	}
	return &l.longer
}

// Lends reports whether a request should take a lent backend, and notes that it does.
func (l *Lending) Lends(loan ledger.Loan) bool {
	d := l.of(loan)
	if !d.active.Load() {
		return false
	} else if !d.used.Load() {
		d.used.Store(true)
	}
	return true
}

// NoteUnfit takes a sign that the login's transactions may need their clients' own backends only after their first statements.
func (l *Lending) NoteUnfit() { l.unfit.Store(true) }

// Unfit reports whether there has been one.
func (l *Lending) Unfit() bool { return l.unfit.Load() }

// Advice is what sessions may read of an account without its owner's lock.
type Advice struct {
	Lending
	Unmerged atomic.Bool // see ledger.Unmerged
}

// Advice returns the account's.
func (a *Account) Advice() *Advice { return &a.advice }

// NoteDial takes one for a request that could have done with a lent backend.
func (l *Lending) NoteDial(of ledger.Loan, evicts bool, now time.Time) {
	if of == ledger.NoLoan || of == ledger.LongerLoan && !evicts {
		return
	}
	d := l.of(of)
	if now.Sub(d.since) > dialsWithin {
		d.dials, d.since = 0, now
	}
	if d.dials++; d.dials >= dialsToLend && l.Scarce() {
		d.until = now.Add(lendsFor)
		d.active.Store(true)
	}
}

// tendLending follows a change of the clients, the budget or the time.
func (a *Account) tendLending(now time.Time) {
	l := &a.advice.Lending
	backends, fleet := a.all.ledger.Limit(ledger.Session), a.all.ledger.Limits().Nodes >= ledger.ManyNodes
	outnumbered := a.all.startups > backends
	l.cramped.Store(outnumbered || fleet && backends < backendsForEachSet)
	l.scarce.Store(len(a.byStartup) > 1 && a.all.startups*backendsForEachSet > backends && !a.group.Limited())
	for _, of := range []ledger.Loan{ledger.LoneLoan, ledger.LongerLoan} {
		// Among many nodes turns are long, so dialsToLend would come only after seconds of waiting.
		d := l.of(of)
		if d.used.Swap(false) || outnumbered && (of == ledger.LoneLoan || fleet) {
			d.until = now.Add(lendsFor)
		}
		if d.active.Store(l.Scarce() && now.Before(d.until)); d.active.Load() {
			a.all.effects.Step(ledger.Divert{Group: a.group, Loan: of})
		}
	}
}
