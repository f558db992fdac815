package merge

import (
	"slices"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// ReasonOff is why nothing merges under no-merge.
const ReasonOff = reasonOff

const reasonOff = "merging is turned off for this table"

// switches holds the tables for which merging is turned off.
type switches struct {
	names atomic.Pointer[[]string]
}

// SetMergingOff turns merging off for the tables called name or schema.name, in every database, and on for all others.
// The empty name stands for all tables.
func (e *Engine) SetMergingOff(tables []string) {
	e.switches.names.Store(new(slices.Compact(slices.Sorted(slices.Values(tables)))))
}

// MergingOff lists what SetMergingOff has turned off.
func (e *Engine) MergingOff() []string { return slices.Clone(e.switches.list()) }

func (w *switches) list() []string {
	if names := w.names.Load(); names != nil {
		return *names
	}
	return nil
}

func (w *switches) off(table *catalog.Table) bool {
	return w.offByName(sqltext.Name{Schema: table.Schema, Name: table.Name}) || slices.ContainsFunc(w.list(), func(name string) bool {
		_, found := slices.BinarySearch(table.Kin, name)
		return found
	})
}

// offByName is off as far as a name tells, which may lack its schema.
func (w *switches) offByName(table sqltext.Name) bool {
	list := w.list()
	return slices.Contains(list, "") || isListed(list, table)
}

// isListed reports whether a list has a table as name or schema.name.
func isListed(list []string, table sqltext.Name) bool {
	return slices.ContainsFunc(list, func(name string) bool { return name == table.Name || name == table.Schema+"."+table.Name })
}
