package plain

import (
	"iter"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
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

// Overloads returns the definitions of the functions with this name that v rests on.
func (v *Verdict) Overloads(name string) (all []*catalog.Function) {
	for _, o := range v.objects {
		for _, f := range o.functions {
			if f.Name == name {
				all = append(all, f.Function)
			}
		}
	}
	return all
}
