package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// Unproved is a cause that makes Owners, and the relations and functions whose use meets it.
type Unproved struct {
	Cause
	Through []string
}

// Audit lists what makes an Owner of a client that reads or writes some relation, or calls some function with arguments that are not seen.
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
			if v.Cause.Object == "" {
				v.Cause.Object = some[i].Name
			}
			if _, known := at[v.Cause]; !known {
				at[v.Cause], found = len(found), append(found, Unproved{Cause: v.Cause})
			}
			include(&found[at[v.Cause]].Through, some[i].Name)
		}
	}
	return found, nil
}
