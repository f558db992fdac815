package schema

import (
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A statement on a lent backend is refused if a function changes while it runs. So that this stays rare, the first refusal ends the lending
// until the functions have been left alone. See journal/lent-backends.md.

// quietFor is how long that must be.
const quietFor = plain.Moment(10 * time.Second)

const functionsVersionSQL = "SELECT concat(sum(hash_array_extended(ARRAY[xmin], oid::int8) >> 24)) FROM pg_proc WHERE oid >= 16384"

// churn is the last sign that functions are being changed.
type churn struct {
	at      plain.Moment
	version string // of all functions, or "" if that is not known
}

type lending struct{ churn atomic.Pointer[churn] }

func readChurn(ask catalog.Ask) *churn {
	rows, err := ask(functionsVersionSQL)
	if err != nil || len(rows) != 1 {
		return &churn{at: plain.Now()}
	}
	return &churn{plain.Now(), "v" + rows[0][0]}
}

// NoteChurn follows a statement that was refused since code changed while it ran.
func (d *Database) NoteChurn(ask catalog.Ask) { d.lending.churn.Store(readChurn(ask)) }

// AreFunctionsQuiet reports whether they have been left alone since. One caller asks each quietFor, until they have.
func (d *Database) AreFunctionsQuiet(ask func() catalog.Ask) bool {
	latest := &d.lending.churn
	last := latest.Load()
	if last == nil {
		return true
	}
	asking := &churn{plain.Now(), last.version}
	if asking.at < last.at+quietFor || !latest.CompareAndSwap(last, asking) {
		return false
	}
	next := readChurn(ask())
	if next.version != "" && next.version == last.version {
		next = nil
	}
	return latest.CompareAndSwap(asking, next) && next == nil
}
