package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// Opened is the relations that a statement may open. By them its proof can be confirmed while DDL changes others.
type Opened struct {
	// Whole says that there are no others, whatever relations come and go, and that it lets go of none before its transaction ends.
	Whole bool

	OIDs  []uint32
	Names []string // of those that the search path decides
}

// Opened returns those of the statement.
func (v *Verdict) Opened() *Opened { return &v.opened }

// maxOpened bounds the keys of an Opened that is Whole.
const maxOpened = 64

// opening gathers an Opened during a proof.
type opening struct {
	keys   []catalog.Key
	tested []uint32
	reads  bool // some name may be a relation's
}

// noteOpening takes a use of a key. In a query, only a target or an item of FROM is a relation.
func (o *opening) noteOpening(key catalog.Key, u use) {
	o.reads = o.reads || u.has(named|draw)
	if (u.has(placed|write|maintain|draw) || u.has(read) && key.Form == catalog.Numbered) && len(o.keys) <= maxOpened {
		include(&o.keys, key)
	}
}

// opened completes the Opened of a proof. Code that catches an error lets go of the locks that it has taken.
func (w *walk) opened(held Held) (all Opened) {
	if !held.Covered || len(w.opening.keys)+len(w.opening.tested) > maxOpened || w.opening.reads && w.Kinds.Has(steers) || w.Kinds.Has(resumes) {
		return Opened{}
	}
	all.OIDs = w.opening.tested
	for _, key := range w.opening.keys {
		switch o := w.objects[key]; {
		case o == nil, key.Form != catalog.Named && key.Form != catalog.Numbered:
			return Opened{}
		case key.Form == catalog.Named && key.Schema == "":
			all.Names = append(all.Names, key.Name)
		case len(o.relations) == 1:
			all.OIDs = append(all.OIDs, o.relations[0].OID)
		default:
			return Opened{}
		}
	}
	all.Whole = len(all.Names) == 0 || len(w.searched) == 0 && !slices.ContainsFunc(all.Names, beyondASCII)
	return all
}
