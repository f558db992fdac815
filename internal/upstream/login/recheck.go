package login

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// A recheck asks whether the server still admits a login whose clients may have sat out a purge. That a backend
// has opened since does not show it: its login may have begun before the change, or the change may not be committed yet.

// guardedFor is how long a change that may be another role's costs a login for each lease. After that Tend looks.
const guardedFor = 10 * time.Second

func (a *Account) guarded(now time.Time) bool { return now.Sub(a.changing) < guardedFor }

// doubt takes a time at which the clients may have been purged.
func (a *Account) doubt(now time.Time) {
	a.doubted = now
	a.standing.Doubt()
}

// NoteGap puts the clients in doubt if they have no backend but a new one, which may be nil. A purge that finds none leaves no trace.
func (a *Account) NoteGap(opened *ledger.Slot, now time.Time) {
	if !a.group.Has(func(s *ledger.Slot) bool { return s != opened && a.Lives(s) }) {
		a.doubt(now)
	}
}

// RecheckDue reports whether it is time to ask: at once, and then at ever longer intervals, and when a purge must be over.
func (a *Account) RecheckDue(now time.Time) bool {
	waited := a.rechecked.Sub(a.doubted)
	if over := a.lost.Add(longestPurge); !a.changing.IsZero() || a.rechecked.Before(over) && !now.Before(over) {
		waited = min(waited, rollInterval)
	}
	return a.all.judge != nil && a.standing.AnyDoubted(now) && (a.guarded(now) || waited < 0 || now.Sub(a.rechecked) > max(rollInterval, waited)) &&
		a.group.Has(func(s *ledger.Slot) bool { return s.LogsIn() && !s.Spent() || a.Lives(s) })
}

// Rechecked returns when the latest recheck began.
func (a *Account) Rechecked() time.Time { return a.rechecked }

// ChangingSQL finds a transaction that has changed some role, and has yet to end.
const ChangingSQL = `SELECT 1 FROM pg_catalog.pg_lock_status() WHERE mode = 'RowExclusiveLock'
AND relation = 'pg_catalog.pg_authid'::pg_catalog.regclass LIMIT 1`

// Recheck is what one has found.
type Recheck struct {
	Asked    time.Time
	Secret   backend.Secret // the login's newest at that time
	Stamp    Stamp
	Changing bool // a transaction had changed some role, and had yet to end
	Known    bool // the server has said whether it admits the login
	Admitted bool
}

// NoteRecheck takes its outcome.
func (a *Account) NoteRecheck(r Recheck, now time.Time) {
	changing := r.Changing && !r.Stamp.Settled
	if !changing {
		a.changing = time.Time{}
	} else if r.Stamp.Password != "" || a.changing.IsZero() && a.rechecked.Before(a.doubted) {
		a.changing = r.Asked
	}
	a.rechecked = r.Asked
	switch {
	case !r.Known || a.checked && a.secret != r.Secret:
	case !r.Admitted:
		a.standing.Outdate()
		a.EvictFallen(now)
	case changing:
	case r.Asked.Sub(a.lost) < longestPurge: // the change may yet follow
		a.standing.Credit(r.Asked.Add(-longestPurge))
	default:
		if a.standing.Credit(r.Asked); a.doubted.Before(r.Asked) {
			a.standing.Confirm()
		}
	}
}
