package plain

import (
	"iter"
	"regexp"
	"slices"
)

// FunctionName stands for all overloads.
type FunctionName struct{ schema, name string }

// Functions yields each function of the database's own that the statement may run, and perhaps of some namesakes.
func (v *Verdict) Functions() iter.Seq[FunctionName] {
	return func(yield func(FunctionName) bool) {
		for _, o := range v.objects {
			for _, f := range o.functions {
				if !f.BuiltIn && f.Language != "c" && !yield(FunctionName{f.Schema, f.Name}) {
					return
				}
			}
		}
	}
}

// TypeNames returns the names in those functions that the search path resolves to a type of the database's own.
// enough is false if looking them up ahead of the statement would not show what the functions find.
func (v *Verdict) TypeNames() (names []string, enough bool) {
	return v.typeNames, !v.elusive && !v.Fetches()
}

// Fetches reports whether the statement may run code that an earlier one has left in a cursor.
func (v *Verdict) Fetches() bool { return v.claim.facts != nil && v.claim.facts.fetches }

// simpleName matches what needs no quotes in an array, and is the same in every encoding.
var simpleName = regexp.MustCompile(`^\w+$`)

// noteTypeNames is called with the Prover locked.
func (p *Prover) noteTypeNames(v *Verdict) {
	moves := false // some code runs under another path than the session's
	for _, o := range v.objects {
		v.elusive = v.elusive || o.defers && v.Kinds.Has(Writes)
		for _, f := range o.functions {
			moves = moves || len(f.schemas) > 0 || f.Definer != ""
			if v.elusive = v.elusive || slices.Index(f.schemas, "pg_catalog") > 0; f.body == nil {
				continue
			}
			for key, u := range f.body.refs {
				if key.Schema == "" && key.Name != "" && p.objects[key].givesType(u) {
					include(&v.typeNames, key.Name)
					v.elusive = v.elusive || !simpleName.MatchString(key.Name)
				}
			}
		}
	}
	v.elusive = v.elusive || moves && len(v.typeNames) > 0
}

// givesType reports whether a use of o's name may find a type that is not built in.
func (o *object) givesType(u use) bool {
	return o != nil && (u.has(typed) && (o.many || len(o.types) > 0) || u.has(coerce) && o.scalar)
}
