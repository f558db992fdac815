package merge

import (
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// ground is what a form's names stand for, and what its functions do. It is most of a study, and the same for most forms of a table.
type ground struct {
	names            *catalog.Names
	table            catalog.Table // as Prove has widened it
	resolved, proved string        // the conditions under which the rest holds
}

func readGround(b *flush.Backend, r recent, ask *catalog.Ask, table *catalog.Table, events catalog.Events) (*ground, error) {
	const namesBytes = 8 << 10
	key := fmt.Sprint(table.Fingerprint, table.Name, events, ask.Key())
	return recall(r, "", key, func() (_ *ground, size int, err error) {
		g := &ground{table: *table}
		if g.names, g.resolved, err = resolve(b, r.Query, ask); err == nil {
			g.proved, err = g.names.Prove(b, ask, &g.table, events, r.scope.dialect)
		}
		if len(ask.Sources) == 0 { // those have facts of their own
			size = namesBytes + len(g.resolved) + len(g.proved) + table.Weight()
		}
		return g, size, err
	})
}

// resolve answers ask, and returns a condition under which the answer holds.
func resolve(b *flush.Backend, recent catalog.Query, ask *catalog.Ask) (*catalog.Names, string, error) {
	names, err := catalog.Resolve(recent, ask)
	if err != nil || names.Digest(ask) == "" {
		return names, "", err
	}
	if names, err = catalog.Resolve(b.Query, ask); err != nil { // what there is to watch may have changed
		return nil, "", err
	}
	digest := names.Digest(ask)
	if digest == "" {
		return names, "", nil
	}
	before, err := b.Evaluate(digest)
	if err != nil {
		return nil, "", err
	}
	names, err = catalog.Resolve(b.Query, ask) // this answer is no older than the digest
	return names, digest + " OPERATOR(pg_catalog.=) " + sqltext.QuoteLiteral(before), err
}
