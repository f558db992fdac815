package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// Kept returns, for a verdict with KeepsTypes, one that rests only on the definitions of which a backend may keep something.
// Refresh verifies it, but never replaces it.
func (v *Verdict) Kept() *Verdict { return v.kept }

// Projected returns, for a verdict with Projects, one that rests only on the rows of spatial_ref_sys. It is verified as Kept's is.
func (v *Verdict) Projected() *Verdict { return v.projected }

// kept leaves out the relations that are only read and written, of whose changes the server tells a backend. With many partitions they are slow to verify.
func (w *walk) kept() *Verdict {
	const asTable = read | write | truncateTree | fill | consult | lookUp | placed
	uses := map[catalog.Key]use{}
	for ; w.apart != nil; w = w.apart {
		w.addUses(uses)
	}
	w.addUses(uses)
	return &Verdict{objects: slices.DeleteFunc(slices.Clone(w.reached), func(o *object) bool {
		return len(o.relations) > 0 && len(o.functions) == 0 && uses[o.key] != 0 && !uses[o.key].has(^asTable)
	})}
}

func (w *walk) addUses(uses map[catalog.Key]use) {
	for at, u := range w.seen {
		if uses[at.key] |= u; at.under&cached != 0 {
			uses[at.key] |= declare
		}
	}
}

// mayVanish reports whether the server, if f is strict, may replace a call by NULL.
func (f *function) mayVanish(args []argument) bool {
	return !IsKnownExtension(f.Extension) && slices.ContainsFunc(args, func(a argument) bool { return !a.moves && a.value.null })
}
