package prepared

import (
	_ "embed"
	"encoding/hex"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// RowTypesSQL gives the rows for OldNames.
//
//go:embed rowtype.sql
var RowTypesSQL string

// attribute is one of those rows.
type attribute struct {
	rowType, name  string
	dropped, isNew bool
}

// attributes are in their order within each row type.
type attributes []attribute

// OldNames returns for each column of a result the name that it had, or "" if it was not there. It returns nil unless all
// differences are columns that those row types have gained or renamed.
func OldNames(then, now []wire.Field, rows [][]string) (names []string) {
	var all attributes
	for _, row := range rows {
		name, _ := hex.DecodeString(row[1])
		all = append(all, attribute{row[0], string(name), row[2] == "t", row[3] == "t"})
	}
	if slices.ContainsFunc(all, func(a attribute) bool { return a.dropped && a.isNew }) {
		return nil
	}
	left := then
	for i, f := range now {
		name := ""
		if len(left) > 0 && (left[0].Name == f.Name || !hasField(now[i:], left[0].Name)) {
			if left[0].Type != f.Type || left[0].Modifier != f.Modifier {
				return nil
			}
			name, left = left[0].Name, left[1:]
		}
		if name != f.Name && (f.Table != 0 || !all.explain(f.Name, name, then)) {
			return nil
		}
		names = append(names, name)
	}
	if len(left) > 0 {
		return nil
	}
	return names
}

func hasField(fields []wire.Field, name string) bool {
	return slices.ContainsFunc(fields, func(f wire.Field) bool { return f.Name == name })
}

// explain reports whether a column is sure to have been added, or else renamed from old. Behind a dropped one, it may have
// taken that one's place. Ahead of one with an old name, it may have given that up.
func (all attributes) explain(name, old string, then []wire.Field) (sure bool) {
	for i, a := range all {
		if a.name != name {
			continue
		}
		for j, other := range all {
			if other.rowType == a.rowType && (old != "" && (other.name == old || j < i && other.dropped) || old == "" && j > i && hasField(then, other.name)) {
				return false
			}
		}
		sure = sure || a.isNew
	}
	return sure
}
