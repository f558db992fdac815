package plan

import (
	"slices"
	"strings"
)

// Parent is a table to which foreign keys point.
type Parent struct {
	OID   uint32
	Slots []int  // of all those keys
	check string // part of the server's query for them, without quotes
}

// CheckedIn reports whether an error's context is the check of a key that points to p. It holds that query in any language.
func (p Parent) CheckedIn(context string) bool { return strings.Contains(unquoted(context), p.check) }

func unquoted(sql string) string { return strings.ReplaceAll(sql, `"`, "") }

// addParents lists the parents of a plain insert. A row with a conflict clause may not need its own.
func (b *builder) addParents() {
	var parents []Parent
	computed := map[uint32]bool{}
	for _, key := range b.Table.ForeignKeys {
		i := slices.IndexFunc(parents, func(p Parent) bool { return p.OID == key.Parent })
		if i < 0 {
			i, parents = len(parents), append(parents, Parent{OID: key.Parent, check: "FROM " + unquoted(key.ParentSQL) + " x "})
		}
		for _, name := range key.Columns {
			computed[key.Parent] = computed[key.Parent] || !b.columns[name].direct
			parents[i].Slots = append(parents[i].Slots, b.columns[name].slots...)
		}
	}
	b.plan.Parents = slices.DeleteFunc(parents, func(p Parent) bool { return computed[p.OID] })
}
