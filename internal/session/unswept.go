package session

import (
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
	due   bool         // the present transaction has met such a change
}

// take follows a sweep.
func (u *unswept) take(names []string) {
	if u.due && u.since == 0 { // later sweeps ask for more, but on another backend
		u.since, u.swept = plain.Now(), names
	}
	u.due = false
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
