package session

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
)

// hiddenSkips is what may succeed only because a row is there already, while no tag shows that.
const hiddenSkips = plain.SkipsWithin | plain.Unseen

// holds reports whether the verdicts are known to be right about what has run.
func (l *link) holds(checked bool) bool {
	return !l.work.reach.unproved && !l.work.durable.temporary && (checked || l.residue.Spoiled() == residue.None && !slices.ContainsFunc(l.work.reach.verdicts, restsOnDefinitions))
}

// onDisk reports whether the lease's commits have had a durable level.
func (l *link) onDisk(checked bool) bool {
	return l.holds(checked) && l.Conn.CommitsDurably() && !l.work.reach.Kinds.Has(plain.Relaxes)
}

// proved reports whether they have stored nothing, or else have had a durable level, and would have told of a wait that was cut short.
func (l *link) proved(checked bool) bool {
	return l.onDisk(checked) && l.Conn.Warns() || l.holds(checked) && l.seemsToRead() || l.ranNoQuery()
}

// stores is what may need the log.
const stores = plain.Writes | plain.Draws | plain.Definitions | plain.Temporary | plain.Remote

// seemsToRead reports whether by the verdicts nothing was stored. That is believed only where a mistake of theirs costs
// no row: at a durable level, or if the server's locks agree.
func (l *link) seemsToRead() bool {
	return !l.work.reach.Kinds.Has(stores) && l.work.durable.committed&twoPhase == 0 && (!l.readsLazily(l.work.reach.Kinds) || l.work.durable.onlyRead)
}

// readsLazily reports whether such statements are proved to read, at a level that may not be durable.
func (l *link) readsLazily(kinds plain.Kinds) bool {
	return !kinds.Has(stores) && (kinds.Has(plain.Lowers) || !l.Conn.CommitsDurably())
}

// ranNoQuery reports whether the statements were all such as SET, BEGIN and NOTIFY, which have no expression and name no object.
func (l *link) ranNoQuery() bool {
	r := &l.work.reach
	return !l.work.runs && !r.parses && !r.unproved && !r.Kinds.Has(plain.Definitions) && l.work.durable.committed&twoPhase == 0 &&
		!slices.ContainsFunc(r.verdicts, restsOnDefinitions)
}

// mayApply reports whether the commits may have had the level remote_apply. Code that is not proved seldom sets that, and
// its wait for a standby's replay would hold up all barriers. So it counts only where a commit may have stopped waiting.
func (s *session) mayApply(checked bool) bool {
	l := s.link
	mayReset := l.work.reach.Kinds.Has(plain.Relaxes | plain.AnySetting)
	return l.Conn.Applies(s.env.settings) || l.work.reach.Kinds.Has(plain.Applies) || mayReset && l.Conn.Applies(s.env.given) ||
		!l.holds(checked) && (l.work.durable.interrupted || s.signals.Cancelled()) || l.work.reach.Kinds.Has(plain.Unseen) && l.mayHideWarnings()
}

func (l *link) mayHideWarnings() bool {
	const messages = "client_min_messages"
	return !l.Conn.Warns() || slices.Contains(l.work.reach.Settings, messages) || slices.Contains(l.work.reach.Locals, messages)
}

// maySkip reports whether the statements, which have had these replies, may have skipped a row.
func (l *link) maySkip(d deeds) bool {
	return l.maySkipUnwritten(d) || !l.work.durable.onlyRead && d&ran != 0 && l.work.reach.Kinds.Has(plain.SkipsAfterWrite)
}

// maySkipUnwritten is maySkip for transactions that have had no ID. Those have changed no row but a foreign table's.
func (l *link) maySkipUnwritten(d deeds) bool {
	kinds := l.work.reach.Kinds
	return d&foundNo != 0 || !l.work.durable.onlyRead && d&ran != 0 && (skipsUnwritten(kinds) || kinds.Has(plain.Skips) && d&storedNo != 0)
}

func skipsUnwritten(kinds plain.Kinds) bool {
	return kinds.Has(hiddenSkips) || kinds.Has(plain.SkipsAfterWrite) && kinds.Has(plain.Remote)
}

// maySkipUnlent reports whether an EXECUTE may skip a row by another statement than the session's, which may be nil.
func (s *session) maySkipUnlent(text *prepared.Statement, execute *classify.Command, lent *prepared.Statement) bool {
	for _, c := range slices.Backward(text.Summary.Commands) {
		if c.Verb == classify.Prepare && c.Name == execute.Name && c.Index < execute.Index {
			claim := plain.Query(text.SQL[c.Start:c.End], s.env.dialect)
			return s.proveAhead(&claim, nil).Kinds.Has(plain.Skips | plain.SkipsAfterWrite | hiddenSkips)
		}
	}
	return lent == nil // a function may have prepared it
}

// expectsCheck reports whether a check is likely to pass behind the commit of a statement that has been accounted for.
func (s *session) expectsCheck(st *prepared.Statement) bool {
	const settled = plain.Moment(time.Second)
	l := s.link
	return st != nil && st.Summary.Count == 1 && !st.Summary.Opens && s.mayCheck() && !l.work.reach.Kinds.Has(plain.Temporary|plain.Definitions) &&
		l.work.began-l.counts.movedAt > settled
}

// stillCannotSkip is for statements that no check has confirmed. It judges them by the definitions that the server has now.
func (s *session) stillCannotSkip() bool {
	verdicts := s.link.work.reach.toRefresh()
	_, err := s.refresh(s.aside(), plain.Now(), verdicts)
	return err == nil && !s.link.work.reach.isFull() && !slices.ContainsFunc(verdicts, func(v *plain.Verdict) bool { return skipsUnwritten(v.Kinds) })
}

// stillHolds is for such statements too. It reports whether the server has the definitions by which they were proved.
func (s *session) stillHolds() bool {
	if s.owns() || s.link.work.reach.fallsShort() {
		return false
	}
	changed, err := s.refresh(s.aside(), plain.Now(), slices.Clone(s.link.work.reach.verdicts))
	return !changed && err == nil && !s.isForbidden()
}
