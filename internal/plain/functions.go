package plain

import "iter"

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
