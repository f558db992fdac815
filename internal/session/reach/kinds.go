// Package reach gathers the verdicts on a transaction's statements, which decide what happens at its end.
// It has no socket, lock or clock.
package reach

import "github.com/pgcarpool/pgcarpool/internal/plain"

const (
	// Holding is what may leave something that pins a backend. One probe reads it all.
	Holding = plain.Locks | plain.Cursors | plain.Temporary
	// Lasting is what may leave something that the client would miss, sequences aside.
	Lasting = Holding | plain.Settings | plain.AnySetting | plain.Channels | plain.KnowsPID
	// Anything is what code that is not proved may have done, of all that a sweep can read.
	Anything = Lasting&^plain.KnowsPID | plain.Releases | plain.Plans | plain.Draws | plain.DrawsAny | plain.RunsCode
	// Stores is what may need the log.
	Stores = plain.Writes | plain.Draws | plain.Definitions | plain.Temporary | plain.Remote
	// HiddenSkips is what may succeed only because a row is there already, while no tag shows that.
	HiddenSkips = plain.SkipsWithin | plain.Unseen
)

// KindsOf returns all that a statement may do.
func KindsOf(v *plain.Verdict) plain.Kinds {
	if v.Level == plain.Owner {
		return v.Kinds | Anything | plain.Writes | plain.ShowsCustom
	}
	return v.Kinds
}

// RestsOnDefinitions reports whether DDL could make a verdict wrong.
func RestsOnDefinitions(v *plain.Verdict) bool { return v.Unread || v.Proved() != 0 }

// MayDiscard reports whether a statement runs code that could not be read, and so could be DISCARD SEQUENCES. That would leave no
// sign, since the backend lacks the session's values.
func MayDiscard(v *plain.Verdict) bool {
	return v.Level == plain.Owner && v.Kinds.Has(plain.Unseen) && !v.Unread && v != ClosedAsk
}

// ClosedCatalog is the verdict where the server will not show the definitions.
var ClosedCatalog = &plain.Verdict{
	State: plain.State{Kinds: plain.Unseen}, Level: plain.Owner, Cause: plain.Cause{Object: "the catalog", Why: "is closed to the session's role"},
}

// closedWithPID is ClosedCatalog for a statement whose own text calls pg_backend_pid().
var closedWithPID = &plain.Verdict{State: plain.State{Kinds: ClosedCatalog.Kinds | plain.KnowsPID}, Level: plain.Owner, Cause: ClosedCatalog.Cause}

// ClosedAsk is ClosedCatalog for a query that only asks for sequences' values, and so runs no code.
var ClosedAsk = new(*ClosedCatalog)

// Closed returns what takes the place of a verdict there.
func Closed(v *plain.Verdict) *plain.Verdict {
	if v.Kinds.Has(plain.KnowsPID) {
		return closedWithPID
	}
	return ClosedCatalog
}

// IsClosed reports whether a verdict is one of those.
func IsClosed(v *plain.Verdict) bool {
	return v == ClosedCatalog || v == closedWithPID || v == ClosedAsk
}
