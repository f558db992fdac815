package plain

import (
	"cmp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// Unproved is a cause that makes Owners, and the relations and functions whose use meets it.
type Unproved struct {
	Cause
	Through []string
}

// Audit lists what makes an Owner of a client that reads or writes some relation, or calls some function with arguments that are not seen.
// All members of an extension have one cause.
func (p *Prover) Audit(ask catalog.Ask) (found []Unproved, err error) {
	objects, err := catalog.Objects(ask)
	if err != nil {
		return nil, err
	}
	const atOnce = 500
	at := map[Cause]int{}
	for some := range slices.Chunk(objects, atOnce) {
		verdicts := make([]*Verdict, len(some))
		for i, o := range some {
			uses := new(facts)
			uses.referOID(o.OID, read|write|fill|invoke)
			verdicts[i] = &Verdict{Unread: true, claim: claim{facts: uses, dialect: standard}}
		}
		if _, err := p.Refresh(ask, 0, verdicts); err != nil {
			return found, err
		}
		for i, v := range verdicts {
			if v.Level != Owner {
				continue
			}
			cause := Cause{cmp.Or(v.Cause.Object, some[i].Name), v.Cause.Why}
			if extension := some[i].Extension; extension != "" {
				cause = Cause{"extension " + extension, "has code that cannot be proved"}
			}
			if _, known := at[cause]; !known {
				at[cause], found = len(found), append(found, Unproved{Cause: cause})
			}
			include(&found[at[cause]].Through, some[i].Name)
		}
	}
	return found, nil
}
