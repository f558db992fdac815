package reach

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Set is the verdicts on the statements since a client's state was last saved.
type Set struct {
	plain.State
	Verdicts []*plain.Verdict

	Unproved   bool // one is Owner, if only for want of definitions
	Unread     bool // one is so
	MayDiscard bool // one may end the sequences' values with no sign
	Runs       bool // one is a query, a write or a call
	Fills      bool // one may insert into a table that it, or another, makes or drops
	Vanishes   bool // what one defines may be out of sight by the end
	Parses     bool // a Parse, which has no verdict among them, may have run a domain's check that stores
	Doubted    bool // the check has not confirmed them

	SinceLatent int  // how many there are, from the first that may define unproved code
	Redefined   bool // that code may have run, and then been changed

	locks  locks
	met    map[*plain.Verdict]bool // once there are many
	gists  map[gist]bool           // likewise
	weight int                     // of those in met
}

// gist is what is kept of a verdict that will not be verified.
type gist struct {
	kinds plain.Kinds
	level plain.Level
}

// Clear empties r, and keeps its memory.
func (r *Set) Clear() {
	r.Reset()
	clear(r.Verdicts)
	*r = Set{State: r.State, Verdicts: r.Verdicts[:0]}
}

// Include adds a verdict, once.
func (r *Set) Include(v *plain.Verdict) {
	const few = 16
	if slices.Contains(r.Verdicts[:min(len(r.Verdicts), few)], v) || r.met[v] {
		return
	}
	r.Add(&v.State)
	r.Kinds |= KindsOf(v)
	r.MayDiscard = r.MayDiscard || MayDiscard(v)
	r.Unproved, r.Unread = r.Unproved || v.Level == plain.Owner, r.Unread || v.Unread
	if len(r.Verdicts) < few {
		r.Verdicts = append(r.Verdicts, v)
		return
	}
	if r.met == nil {
		r.met, r.gists = map[*plain.Verdict]bool{}, map[gist]bool{}
	}
	if RestsOnDefinitions(v) && !r.IsFull() {
		r.Verdicts, r.met[v], r.weight = append(r.Verdicts, v), true, r.weight+v.Weight()
	} else if g := (gist{v.Kinds, v.Level}); !r.gists[g] {
		r.Verdicts, r.gists[g] = append(r.Verdicts, &plain.Verdict{State: plain.State{Kinds: v.Kinds}, Level: v.Level, Cause: v.Cause}), true
	}
}

// IsFull reports whether some verdicts may be missing, so that no check can confirm them all.
func (r *Set) IsFull() bool { return r.weight > 4<<20 }

// Unkept stands in for an Unread verdict that a full Set could not prove afterwards.
var Unkept = &plain.Verdict{
	State: plain.State{Kinds: plain.Unseen}, Level: plain.Owner, Cause: plain.Cause{Object: "the transaction", Why: "has too many different statements to be proved"},
}

// RestsOnDefinitions reports whether DDL could make one of the verdicts wrong.
func (r *Set) RestsOnDefinitions() bool { return slices.ContainsFunc(r.Verdicts, RestsOnDefinitions) }

// FallsShort reports whether the verdicts may not cover what has run, even if no definition has changed. A statement may have
// changed the search path while an earlier one's code was still to run, as a deferred trigger's or a cursor's is.
func (r *Set) FallsShort() bool {
	return r.IsFull() || slices.ContainsFunc(r.Verdicts, func(v *plain.Verdict) bool { return v.Misses(r.Schemas) })
}

// ToRefresh returns a copy of the verdicts, in which those are to be proved under the whole path.
func (r *Set) ToRefresh() (verdicts []*plain.Verdict) {
	for _, v := range r.Verdicts {
		verdicts = append(verdicts, v.Under(r.Schemas))
	}
	return verdicts
}
