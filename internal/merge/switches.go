package merge

import (
	"slices"
	"sync"
	"sync/atomic"

	"pgcarpool/internal/merge/catalog"
	"pgcarpool/internal/pg/sqltext"
)

const reasonOff = "merging is turned off for this table"

// switches holds the tables for which merging is turned off.
type switches struct {
	mu    sync.Mutex // orders changes
	names atomic.Pointer[[]string]
}

// SetMerging turns merging on or off for the tables called name or
// schema.name, in every database. The empty name stands for all tables, and
// turning that on clears every other switch too.
func (e *Engine) SetMerging(table string, on bool) {
	e.switches.mu.Lock()
	defer e.switches.mu.Unlock()
	names := slices.DeleteFunc(e.MergingOff(), func(name string) bool { return name == table || on && table == "" })
	if !on {
		names = append(names, table)
	}
	e.switches.names.Store(&names)
}

// MergingOff lists what SetMerging has turned off.
func (e *Engine) MergingOff() []string { return slices.Clone(e.switches.list()) }

func (w *switches) list() []string {
	if names := w.names.Load(); names != nil {
		return *names
	}
	return nil
}

func (w *switches) off(table *catalog.Table) bool {
	return w.offByName(sqltext.Name{Schema: table.Schema, Name: table.Name})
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
