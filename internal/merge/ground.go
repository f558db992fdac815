package merge

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// ground is what a form's names stand for, and what its functions do. It is most of a study, and the same for most forms of a table.
type ground struct {
	names            *catalog.Names
	table            catalog.Table // as Prove has widened it
	resolved, proved string        // the conditions under which the rest holds
	planned          []string      // and those for the table's Planned expressions
	plannedCode      bool          // whose functions were proved under one search path
}

const namesBytes = 8 << 10

func readGround(b *flush.Backend, r recent, ask *catalog.Ask, table *catalog.Table, events catalog.Events) (*ground, error) {
	key := fmt.Sprint(table.Fingerprint, table.Name, events, ask.Key())
	return recall(r, "", key, func() (_ *ground, size int, err error) {
		g := &ground{table: *table}
		if g.names, g.resolved, err = resolveOnce(b, r, ask); err == nil && g.resolved != "" && table.OID != 0 {
			err = readsAlike(b, table)
		}
		if err == nil {
			g.proved, err = g.names.Prove(b, ask, &g.table, events, r.scope.dialect)
		}
		if err == nil {
			err = g.provePlanned(b, r)
		}
		if len(ask.Sources) == 0 { // those have facts of their own
			size = len(g.resolved) + len(g.proved) + table.Weight()
			if g.proved != "" { // or else the names are shared
				size += namesBytes
			}
		}
		return g, size, err
	})
}

// readsAlike returns catalog.ErrChanging unless a table has the same facts now. They have what only a digest watches,
// such as a domain's default, and so must be no older than that.
func readsAlike(b *flush.Backend, facts *catalog.Table) error {
	now, err := catalog.ReadTable(b.Query, sqltext.Name{Schema: facts.Schema, Name: facts.Name})
	if errors.Is(err, catalog.ErrNoTable) || err == nil && now.Fingerprint != facts.Fingerprint {
		return catalog.ErrChanging
	}
	return err
}

// provePlanned is apart from the rest, since a plan need not know of code that only the planner runs.
func (g *ground) provePlanned(b *flush.Backend, r recent) error {
	ask := g.table.PlannedAsk()
	if ask == nil {
		return nil
	}
	names, resolved, err := resolveOnce(b, r, ask)
	if err != nil {
		return err
	}
	proved, err := names.ProvePlanned(b, &g.table, r.scope.dialect)
	g.planned, g.plannedCode = slices.DeleteFunc([]string{resolved, proved}, func(c string) bool { return c == "" }), proved != ""
	return err
}

// resolveOnce is resolve, whose answer serves all tables if Prove has nothing to add to it.
func resolveOnce(b *flush.Backend, r recent, ask *catalog.Ask) (*catalog.Names, string, error) {
	key := ask.Key()
	if ask.Constraint != "" || len(ask.Qualified) > 0 {
		key += fmt.Sprint(ask.Table)
	}
	g, err := recall(r, "names", key, func() (g ground, size int, err error) {
		g.names, g.resolved, err = resolve(b, r.Query, ask)
		if err == nil && len(ask.Sources) == 0 && !slices.ContainsFunc(g.names.Functions, func(f catalog.Function) bool { return f.Coded }) {
			size = namesBytes + len(g.resolved)
		}
		return g, size, err
	})
	if err != nil {
		return nil, "", err
	}
	return new(*g.names), g.resolved, nil
}

// resolve answers ask, and returns a condition under which the answer holds.
func resolve(b *flush.Backend, recent catalog.Query, ask *catalog.Ask) (*catalog.Names, string, error) {
	names, err := catalog.Resolve(recent, ask)
	if err != nil || len(names.Digest(ask)) == 0 {
		return names, "", err
	}
	if names, err = catalog.Resolve(b.Query, ask); err != nil { // what there is to watch may have changed
		return nil, "", err
	}
	digest := names.Digest(ask)
	if len(digest) == 0 {
		return names, "", nil
	}
	condition, err := digest.Condition(b)
	if err != nil {
		return nil, "", err
	}
	names, err = catalog.Resolve(b.Query, ask) // this answer is no older than the digest
	return names, condition, err
}
