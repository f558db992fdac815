package session

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A backend compiles a PL/pgSQL function when it first runs it, and no reset makes it do so again. What it has then
// looked up must hold for each later client: two settings, and the types of the variables. The same goes for the bodies
// that it has put into a domain's check or an index's expression.

// compiled is what the functions that a backend has run may have assumed.
type compiled struct {
	settings  [2]string
	functions map[plain.FunctionName]bool
	outdated  bool              // its client has changed those settings
	types     []*plain.Verdict  // whose definitions must not have changed
	profile   *profile          // under which it has read the bodies in domains' checks, if that matters
	declared  map[string]uint32 // the types of variables, each with the client that first met it
	made      map[string]bool   // the names of the temporary objects that it has had
	inlined   inlined

	// See declared.go.
	typeOIDs          []uint32
	roles             []string
	typedAt, rightsAt plain.Moment
}

const (
	maxTypes     = 256
	maxTypeNames = 4096
	// typesLife bounds how long a client that has run code before meets a type that has been changed elsewhere.
	// Its own backend would have kept that for good.
	typesLife = plain.Moment(10 * time.Second)
)

func (s *session) compileSettings() [2]string {
	conflict, _ := s.env.settings.Get("plpgsql.variable_conflict")
	params, _ := s.env.settings.Get("plpgsql.print_strict_params")
	return [2]string{conflict, params}
}

// noteCompiled takes the verdict on a statement that is about to run, or has.
func (s *session) noteCompiled(v *plain.Verdict) {
	l := s.link
	l.unfit = l.unfit || v.Kinds.Has(plain.Compiles|plain.KeepsPath) || v.Kinds.Has(plain.KeepsTypes) && v.Kinds.Has(plain.Definitions)
	shifted := l.work.adjusted || adjusts(v) || len(l.work.reach.Schemas) > 0
	l.unfit = l.unfit || l.work.reach.Kinds.Has(plain.KeepsStyle) && shifted
	if !kindsOf(v).Has(plain.RunsCode|plain.Definitions|plain.Compiles|plain.KeepsTypes|plain.Temporary) && !l.work.reach.Kinds.Has(plain.KeepsRight) {
		return
	}
	kept, ok := l.conn.Compiled.(*compiled)
	if !ok {
		kept = &compiled{settings: s.compileSettings(), functions: map[plain.FunctionName]bool{}, declared: map[string]uint32{}, made: map[string]bool{}}
		kept.inlined.blocks = map[checks]bool{}
		l.conn.Compiled = kept
	}
	if v.Kinds.Has(plain.KeepsRight) {
		kept.inlined.noteUsed(v)
	}
	kept.inlined.doubted = kept.inlined.doubted || l.work.reach.Kinds.Has(plain.KeepsRight) && shifted
	if kept.outdated = kept.outdated || v.Kinds.Has(plain.Compiles); !kept.outdated {
		for name := range v.Functions() {
			kept.functions[name] = true
		}
	}
	if v.Kinds.Has(plain.KeepsStyle | plain.KeepsRight) {
		kept.profile = new(s.profile())
	}
	for _, name := range v.Declares {
		kept.declared[name] = cmp.Or(kept.declared[name], s.pid)
	}
	for _, name := range v.Makes {
		kept.made[name] = true
	}
	l.unfit = l.unfit || len(kept.declared)+len(kept.made)+len(kept.inlined.blocks) > maxTypeNames
	if len(v.Typed) > 0 && !l.unfit {
		s.noteDeclared(kept, v)
	}
	if v.Kinds.Has(plain.KeepsTypes) && !v.Unread && !l.unfit && !slices.Contains(kept.types, v.Kept()) {
		kept.types = append(kept.types, v.Kept())
		l.unfit = len(kept.types) > maxTypes
	}
}

// miscompiled reports whether a statement's client has changed how functions compile, when it was too late to give it a new
// backend, and this one may have compiled a function of the statement's that a session of its own would not have.
func (s *session) miscompiled(v *plain.Verdict) bool {
	kept, ok := s.link.conn.Compiled.(*compiled)
	if !ok || !kept.outdated && !v.Kinds.Has(plain.Compiles) {
		return false
	}
	for name := range v.Functions() {
		if kept.functions[name] && !s.calls.functions[name] {
			return true
		}
	}
	return false
}

// hidesType reports whether the backend has had a temporary object, or gets one by v, that is named as one of these types,
// which it has looked up for another client.
func (s *session) hidesType(v *plain.Verdict, types iter.Seq[string]) bool {
	kept, ok := s.link.conn.Compiled.(*compiled)
	return ok && len(kept.made)+len(v.Makes) > 0 &&
		slices.ContainsFunc(s.othersTypes(kept, types), func(name string) bool { return kept.made[name] || slices.Contains(v.Makes, name) })
}

// othersTypes returns those of some types that the backend has looked up for another client.
func (s *session) othersTypes(kept *compiled, types iter.Seq[string]) (names []string) {
	for name := range types {
		if client := kept.declared[name]; client != 0 && client != s.pid {
			names = append(names, name)
		}
	}
	return names
}

// temporaryTypesSQL takes an array of names.
const temporaryTypesSQL = `SELECT typname FROM pg_catalog.pg_type
WHERE typname OPERATOR(pg_catalog.=) ANY (%s::pg_catalog.name[]) AND typnamespace OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema()`

// learnMade finds out, ahead of a statement, which of its types are hidden by objects with computed names. The caller must check s.txn.Skipping.
func (s *session) learnMade(v *plain.Verdict) error {
	kept, ok := s.link.conn.Compiled.(*compiled)
	if !ok || !kept.made[plain.Unknown] || s.txn.Failed() {
		return nil
	}
	names := s.othersTypes(kept, slices.Values(v.Declares))
	if len(names) == 0 {
		return nil
	}
	rows, err := s.askAhead(fmt.Sprintf(temporaryTypesSQL, textArray(names)), s.mayRunApart())
	for _, row := range rows {
		kept.made[row[0]] = true
	}
	return err
}

func errHiddenType() *wire.Error {
	e := wire.Errorf("0A000", "pgcarpool cannot give a temporary object's type to a function that this backend has compiled for another client")
	e.Hint = "Create it in the transaction's first statement, or give it another name."
	return e
}

func errMiscompiled() *wire.Error {
	e := wire.Errorf("0A000", "pgcarpool cannot apply a new plpgsql setting to a function that this backend has compiled for another client")
	e.Hint = "Make the setting in the transaction's first statement, or as a default of the role or the database."
	return e
}

// compilesAlike reports whether all that the backend may have compiled is as the client would have it.
func (s *session) compilesAlike(n need) bool {
	kept, ok := s.link.conn.Compiled.(*compiled)
	if !ok {
		return true
	}
	first := nothingRuns
	if n.first != nil {
		first = s.resolve(n.first, n.params)
	}
	switch {
	case first.Kinds.Has(plain.Compiles), kept.settings != s.compileSettings(), kept.profile != nil && *kept.profile != s.profile(),
		s.hidesType(first, maps.Keys(kept.declared)), !s.staysCommon(&kept.inlined):
		return false
	case len(kept.types) == 0:
		return true
	case (kept.made[plain.Unknown] || slices.Contains(first.Makes, plain.Unknown)) && len(s.othersTypes(kept, maps.Keys(kept.declared))) > 0:
		return false
	}
	since := max(s.loggedIn, s.calls.latestNew, s.catalog.lastChange(), plain.Now()-typesLife)
	if s.calls.areNew(first) {
		since = plain.Now()
	} else if kindsOf(first).Has(plain.RunsCode) || s.txn.Deferred() { // it may reach a function that it has not yet
		since = max(since, s.quietSince(kept.types))
	}
	stale := func(v *plain.Verdict) bool { return v.Verified() == 0 || v == closedCatalog }
	if slices.ContainsFunc(kept.types, stale) {
		return false
	}
	changed, err := s.refresh(s.askCatalog, since, kept.types)
	return !changed && err == nil && !slices.ContainsFunc(kept.types, stale) && s.keepsRights(kept, since)
}

// quietSince returns a moment between which and the client's request no relation has changed. The backend is idle.
func (s *session) quietSince(verdicts []*plain.Verdict) plain.Moment {
	oldest := s.leasedAt
	for _, v := range verdicts {
		oldest = min(oldest, v.Verified())
	}
	if s.catalog.lull.covers(oldest, s.leasedAt) {
		return 0
	}
	s.lookAtNames()
	return s.link.counts.naming.quietSince
}
