package session

import (
	"cmp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// Code that comes and goes within a transaction may make a custom setting that no sweep asks for, and it looks like code that
// was replaced once. So a client whose transaction has met a change of code is refused a setting that may have been lost.

// unswept is what such a client is sure of.
type unswept struct {
	since plain.Moment // zero if nothing may be lost
	swept []string     // the names that each sweep since then has asked for
	met   plain.Moment // the beginning of a transaction that has met a change, until its sweep
	sure  bool         // no witness could show that the change was before that
}

// noteChangedCode follows the review of a transaction. outdated says that it has run code by a proof whose definitions have changed.
func (s *session) noteChangedCode(outdated bool) {
	u, c := &s.unswept, &s.link.Check
	if !outdated && c.CodeMovedAt <= c.Began() {
		return
	}
	hasDomains := func(v *plain.Verdict) bool { return len(v.Domains) > 0 }
	u.sure = u.sure || c.ChecksMovedAt > c.Began() || outdated && slices.ContainsFunc(s.link.Work.Reach.Verdicts, hasDomains)
	u.met = cmp.Or(u.met, c.Began())
}

// noteSwept follows a sweep. If the change came before the transaction, that has run only definitions that are still there to be searched.
func (s *session) noteSwept(names []string, searched bool) {
	u, c := &s.unswept, &s.link.Check
	if u.met != 0 && u.since == 0 && (u.sure || !searched || u.met != c.Began() || !c.WasUndisturbed(s.catalog.Database)) {
		u.since, u.swept = plain.Now(), names // later sweeps ask for more, but on another backend
	}
	u.met, u.sure = 0, false
}

// mayMiss reports whether a statement may read such a setting. Functions commonly compute a name from their arguments, and would
// be refused after each migration, so those are let through. So is a read of the settings that the server lists.
func (s *session) mayMiss(v *plain.Verdict, made ...string) bool {
	return s.unswept.since != 0 && slices.ContainsFunc(v.Reads, func(name string) bool {
		if name == plain.Unknown {
			return !v.Kinds.Has(plain.RunsCode|plain.ShowsOrigins) && !slices.Contains(v.Mentions, name)
		}
		return !s.env.Knows(name) && !slices.Contains(s.unswept.swept, name) && !slices.Contains(slices.Concat(made, v.Settings, v.Locals, v.Mentions), name)
	})
}

// readsLost reports whether a request that begins with st must pass through, for refusesLost to see it.
func (s *session) readsLost(st *prepared.Statement) bool {
	if s.unswept.since == 0 {
		return false
	}
	lost := s.mayMiss(s.resolve(st, nil))
	for i := 0; s.current.Continues && i < len(s.followers); i++ {
		lost = lost || s.mayMiss(s.resolve(s.followers[i].st, nil))
	}
	return lost
}

// refusesLost fails a statement that reads one. A name that only a later definition has brought is taken for new, and so is one that it defines.
func (s *session) refusesLost(v *plain.Verdict) bool {
	if !s.mayMiss(v) {
		return false
	}
	defined, _ := s.catalog.Customs.Names(s.aside(), max(s.unswept.since, v.Verified())) // or it is refused
	s.unswept.swept = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.unswept.swept, defined))))
	if r := &s.link.Work.Reach; !s.mayMiss(v, slices.Concat(r.Settings, r.Locals)...) {
		return false
	}
	e := wire.Errorf("55000", "pgcarpool may have lost a setting that this statement reads")
	e.Hint = "A definition, such as a function, a view or a trigger, was changed during one of this session's transactions, and may have made it. Connect again."
	s.link.Fail(e)
	return true
}
