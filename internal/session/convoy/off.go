package convoy

import (
	"slices"
	"strings"
)

// Off lists the tables and functions for which merging is turned off, each as name or schema.name. The empty name stands for all.
type Off []string

// has goes by names alone, since a proof may not know which schema is meant.
func (list Off) has(names []string) bool {
	return slices.ContainsFunc(list, func(off string) bool {
		return off == "" || slices.ContainsFunc(names, func(name string) bool { return off == name || strings.HasSuffix(off, "."+name) })
	})
}

// SetOff replaces the list.
func (d *Depot) SetOff(list Off) { d.off.Store(&list) }

func (d *Depot) isOff(names []string) bool {
	list := d.off.Load()
	return list != nil && list.has(names)
}
