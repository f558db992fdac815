package link

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
)

// Listed is what a backend must be scrubbed of.
const Listed = reach.Lasting | plain.Statements | plain.Definitions | plain.Releases | plain.Remote | plain.Plans | plain.Compiles

// DoubtedSince returns the time since which definitions must have been verified.
func (l *Link) DoubtedSince() plain.Moment { return l.Check.DoubtedSince(l.holder.Catalog.Database) }

// Mark comes last ahead of a transaction. It fails only if the backend is lost; without a mark, the check is refuted.
func (l *Link) Mark() error {
	if !l.Check.Begin(l.holder.Catalog.Database) || l.Owns() {
		return nil
	}
	if path, err := l.Check.Mark(l.holder.Catalog.Database); err == nil {
		l.Defaults.Path, l.Sharer.Marked = path, l.holder.Env.Settings
	} else if l.Broken != nil {
		return relay.ErrLost
	}
	return nil
}

// CheckAhead saves a round trip: if the queued request should end the transaction, the check goes behind it.
// It shares the Sync of a COMMIT or ROLLBACK, which spares the server a send, and the counts a zeroing. It must not share any other,
// or its failure would be the client's. It returns how many messages then follow the request's last.
func (l *Link) CheckAhead() int {
	ends := (l.Txn.Idle() || l.Work.Flight.Block.Closes()) && !l.Work.Flight.Block.Opens() && !l.Work.Mixed && l.holder.Env.ASCIISafe
	if !ends || l.Work.Flight.Copy == flight.CopyInText || l.Txn.Skipping() || l.Ops.Head() == nil || !l.MayCheck() {
		return 0
	}
	request, end, last := len(l.Ops.Pending()), relay.Asked(), l.LastExecute()
	shares := last != nil && last.Stmt != nil && EndsTransaction(last.Stmt.Summary)
	if shares {
		l.TakeBackSync()
		end.Hidden = false
	}
	var draws []string
	if l.Cleaning(true) == residue.ForgetDraws { // the backend is expected to be released, so it gives up what it can
		if !l.MayResend() { // or a second run would not find its statement
			l.Statements.ClosePlaced()
		}
		if draws = l.Sequences.CheckArgs(l.Check.Drawn); draws != nil {
			l.metrics.Probes.Sequences.Inc()
		}
	}
	l.Check.Queue(draws)
	if l.Sync(end); shares {
		return 0
	}
	return len(l.Ops.Pending()) - request
}

// MayCheck reports whether a check can follow the transaction.
func (l *Link) MayCheck() bool { return l.Check.IsMarked() && !l.Owns() }

// EndsTransaction reports whether a text is a lone COMMIT or ROLLBACK.
func EndsTransaction(text *classify.Summary) bool {
	return text.Only() == classify.Commit || text.Only() == classify.Rollback
}

// DropCheck is for a transaction that has not ended after all.
func (l *Link) DropCheck() error {
	if !l.Check.IsQueued() {
		return nil
	}
	l.Work.Sequences.Unask()
	return l.Check.Drop()
}

// ExpectsCheck reports whether a check is likely to pass behind the commit of a statement that has been accounted for.
func (l *Link) ExpectsCheck(st *prepared.Statement) bool {
	return st != nil && st.Summary.Count == 1 && !st.Summary.Opens && l.MayCheck() && !l.Work.Reach.Kinds.Has(plain.Temporary|plain.Definitions) && l.Check.IsSettled()
}

// Cleaning returns what the backend needs before the pool, if the check confirms the proofs or not.
func (l *Link) Cleaning(checked bool) residue.Cleaning {
	kinds := l.Work.Reach.Kinds
	lists := kinds.Has(Listed) || *l.holder.Holds != 0 || l.holder.Env.IdleTimeout != 0 || l.MadeNames()
	return l.Residue.Cleaning(residue.Ended{Kinds: kinds, Lists: lists, Checked: checked})
}

// MadeNames reports whether the statements may have set a custom setting locally that the client has not had. Its name stays.
func (l *Link) MadeNames() bool {
	return slices.ContainsFunc(l.Work.Reach.Locals, l.holder.Env.IsNewCustom)
}

// SweptKinds returns what a sweep looks for. Its probe of sequences loads PL/pgSQL, which drops any unknown setting of that prefix.
func (l *Link) SweptKinds() plain.Kinds {
	names := slices.Clone(l.Work.Reach.Settings)
	for name := range l.holder.Env.Valued.All() {
		names = append(names, name)
	}
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "plpgsql.") }) && !l.Work.Reach.Kinds.Has(plain.RunsCode|plain.Writes) {
		return reach.Anything &^ (plain.Draws | plain.DrawsAny)
	}
	return reach.Anything
}
