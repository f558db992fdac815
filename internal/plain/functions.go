package plain

import (
	"iter"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// FunctionName stands for all overloads.
type FunctionName struct{ schema, name string }

// Definitions yields each function of the database's own that the statement may run, and perhaps of some namesakes.
func (v *Verdict) Definitions() iter.Seq[*catalog.Function] {
	return func(yield func(*catalog.Function) bool) {
		for _, o := range v.objects {
			for _, f := range o.functions {
				if !f.BuiltIn && f.Language != "c" && !yield(f.Function) {
					return
				}
			}
		}
	}
}

// Functions yields their names.
func (v *Verdict) Functions() iter.Seq[FunctionName] {
	return func(yield func(FunctionName) bool) {
		v.Definitions()(func(f *catalog.Function) bool { return yield(FunctionName{f.Schema, f.Name}) })
	}
}

// MayFold reports whether one of those is marked IMMUTABLE, so that a plan may hold its result, true as that mark may be or not.
func (v *Verdict) MayFold() bool {
	folds := func(f *function) bool { return !f.BuiltIn && f.Language != "c" && f.Volatility == catalog.Immutable }
	return slices.ContainsFunc(v.objects, func(o *object) bool { return slices.ContainsFunc(o.functions, folds) })
}
