package prepared

import "github.com/pgcarpool/pgcarpool/internal/prefetch"

// Footprint adds the statements that the client's next request is likely to use.
func (all *Statements) Footprint(l *prefetch.List) {
	for _, st := range [...]*Statement{all.last, all.unnamed, all.spare} {
		if st != nil {
			l.Add(prefetch.Of(st), prefetch.Slice(st.SQL), prefetch.Slice(st.Params()))
		}
	}
}
