package durable

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
)

// Backend is what the node knows of a backend's settings.
type Backend interface {
	// CommitsDurably reports whether its synchronous_commit waits for the disk and the standby.
	CommitsDurably() bool
	// Warns reports whether it would tell of such a wait that was cut short.
	Warns() bool
}

// Risk is all that decides whether commits are in doubt.
type Risk struct {
	*Commits
	Reach   *reach.Set
	Backend Backend
	Spoiled bool // the backend may have code or settings that no verdict knows
	Checked bool // the check behind the transactions has passed
}

// NeedsBarrier reports whether something has been committed that may not be durable.
func (r Risk) NeedsBarrier() bool {
	return r.Interrupted || r.committed != 0 && (!r.Proved() || r.maySkip(r.committed))
}

// Holds reports whether the verdicts are known to be right about what has run.
func (r Risk) Holds() bool {
	return !r.Reach.Unproved && !r.temporary && (r.Checked || !r.Spoiled && !r.Reach.RestsOnDefinitions())
}

// Proved reports whether the commits have stored nothing, or else have had a durable level, and would have told of a wait that was cut short.
func (r Risk) Proved() bool {
	return r.hadLevel() && r.Backend.Warns() || r.Holds() && r.seemsToRead() || r.ranNoQuery()
}

func (r Risk) hadLevel() bool {
	return r.Holds() && r.Backend.CommitsDurably() && !r.Reach.Kinds.Has(plain.Relaxes)
}

// seemsToRead reports whether by the verdicts nothing was stored. That is believed only where a mistake of theirs costs
// no row: at a durable level, or if the server's locks agree.
func (r Risk) seemsToRead() bool {
	return !r.Reach.Kinds.Has(reach.Stores) && r.committed&twoPhase == 0 && (!ReadsLazily(r.Reach.Kinds, r.Backend) || r.onlyRead)
}

// ReadsLazily reports whether such statements are proved to read, at a level that may not be durable.
func ReadsLazily(kinds plain.Kinds, b Backend) bool {
	return !kinds.Has(reach.Stores) && (kinds.Has(plain.Lowers) || !b.CommitsDurably())
}

// ranNoQuery reports whether the statements were all such as SET, BEGIN and NOTIFY, which have no expression and name no object.
func (r Risk) ranNoQuery() bool {
	s := r.Reach
	return !s.Runs && !s.Parses && !s.Unproved && !s.Kinds.Has(plain.Definitions) && r.committed&twoPhase == 0 && !s.RestsOnDefinitions()
}

// maySkip reports whether the statements, which have had these replies, may have skipped a row.
func (r Risk) maySkip(d deeds) bool {
	return r.maySkipUnwritten(d) || !r.onlyRead && d&ran != 0 && r.Reach.Kinds.Has(plain.SkipsAfterWrite)
}

// maySkipUnwritten is maySkip for transactions that have had no ID. Those have changed no row but a foreign table's.
func (r Risk) maySkipUnwritten(d deeds) bool {
	kinds := r.Reach.Kinds
	return d&foundNo != 0 || !r.onlyRead && d&ran != 0 && (SkipsUnwritten(kinds) || kinds.Has(plain.Skips) && d&storedNo != 0)
}

// SkipsUnwritten reports whether such statements may skip a row in a transaction that has no ID, while no tag shows that.
func SkipsUnwritten(kinds plain.Kinds) bool {
	return kinds.Has(reach.HiddenSkips) || kinds.Has(plain.SkipsAfterWrite) && kinds.Has(plain.Remote)
}

// LocksWouldTell reports whether the open transaction would wait for a barrier, unless its locks show that it has only read.
func (r Risk) LocksWouldTell() bool { return r.maySkip(ran) || ReadsLazily(r.Reach.Kinds, r.Backend) }

// OnDisk reports whether only a standby may lack the commits.
func (r Risk) OnDisk() bool { return r.hadLevel() && !r.Interrupted && !r.maySkip(r.committed) }

// Spared reports whether they need no wait if nothing has committed on the server, whatever rows they have met.
// stillCannotSkip judges unchecked statements by the definitions that the server has now.
func (r Risk) Spared(stillCannotSkip func() bool) bool {
	return !r.Interrupted && r.committed&twoPhase == 0 && !r.maySkipUnwritten(r.committed) &&
		(r.Checked || r.onlyRead || r.committed == touched || stillCannotSkip())
}

// Read reports whether they have only read, if the verdicts still hold.
func (r Risk) Read() bool { return !r.Interrupted && !r.maySkip(r.committed) && r.seemsToRead() }

// MayApply reports whether the statements may have set the level remote_apply. Code that is not proved seldom sets that, and
// its wait for a standby's replay would hold up all barriers. So it counts only where a commit may have stopped waiting.
func (r Risk) MayApply(cancelled bool) bool {
	const messages = "client_min_messages"
	s := r.Reach
	mayHideWarnings := !r.Backend.Warns() || slices.Contains(s.Settings, messages) || slices.Contains(s.Locals, messages)
	return s.Kinds.Has(plain.Applies) || !r.Holds() && (r.Interrupted || cancelled) || s.Kinds.Has(plain.Unseen) && mayHideWarnings
}
