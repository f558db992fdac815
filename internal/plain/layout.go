package plain

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// layout is what the judge of late times needs to know of an object's tables.
type layout struct {
	columns  []column
	defaults map[string]origins // by the column's name; generated columns too
	keys     []uniqueKey
	domains  map[uint32]origins // their defaults
	trees    []parsed           // of rules, views, policies and triggers' conditions
}

type column struct {
	table               uint32
	number              int
	name, sort          string
	identity, generated bool
	given               uint32 // its type
	ownType             uint32 // 0 if that is built in
}

// keepsTime reports whether it takes a time whole, or not at all. A cast to a row may cut a text of limited length.
func (c column) keepsTime() bool {
	return c.sort == "" && c.ownType == 0 && c.given != pgtype.VarcharOID && c.given != pgtype.BPCharOID && c.given != pgtype.TimestampArrayOID && c.given != pgtype.TimestamptzArrayOID
}

type uniqueKey struct {
	columns  []string // that it has as they are
	computed origins  // of its expressions
	excludes bool     // it is an exclusion constraint
}

type parsed struct {
	kind catalog.Kind
	tree string
}

func (l *layout) add(p catalog.Part) {
	switch {
	case p.Kind == catalog.Unique:
		l.keys = append(l.keys, uniqueKey{p.Columns, treeOrigins(p.Tree), p.Always})
	case p.Tree != "" && slices.Contains([]catalog.Kind{catalog.Rule, catalog.View, catalog.Policy, catalog.Trigger}, p.Kind):
		l.trees = append(l.trees, parsed{p.Kind, p.Tree})
	case p.Kind == catalog.Type && p.Type != 0 && p.Tree != "":
		if l.domains == nil {
			l.domains = map[uint32]origins{}
		}
		l.domains[p.Type] = append(l.domains[p.Type], treeOrigins(p.Tree)...)
	case p.Name == "":
	case p.Kind == catalog.Column:
		l.columns = append(l.columns, column{p.OID, p.Number, p.Name, p.Sort, p.Always, false, p.Given, p.Type})
	case p.Kind == catalog.Default, p.Kind == catalog.Check, p.Kind == catalog.Planned:
		if l.defaults == nil {
			l.defaults = map[string]origins{}
		}
		for _, s := range treeOrigins(p.Tree) { // partitions repeat their parent's
			if !slices.Contains(l.defaults[p.Name], s) {
				l.defaults[p.Name] = append(l.defaults[p.Name], s)
			}
		}
		if i := slices.IndexFunc(l.columns, func(c column) bool { return c.name == p.Name }); i >= 0 && p.Kind != catalog.Default {
			l.columns[i].generated = true
		}
	}
}

func (l *layout) has(kind catalog.Kind) bool {
	return slices.ContainsFunc(l.trees, func(p parsed) bool { return p.kind == kind })
}

// numbered stands for the name of a column of which only the number or the place is known.
func numbered(n int) string { return "#" + strconv.Itoa(n) }

// ordinal stands for the name of the column at some place of NEW, from 1.
func ordinal(n int) string { return "@" + strconv.Itoa(n) }

// isAt reports whether name is such a one, and stands for c.
func (l *layout) isAt(c column, name string) bool {
	if !strings.HasPrefix(name, "@") {
		return false
	}
	_, place := l.column(c.name)
	return name == ordinal(place) || slices.ContainsFunc(l.columns, func(other column) bool {
		return other.table != c.table && other.name == c.name && other.number != c.number
	})
}

// column returns one, which is zero if it is not known, and its place from 1.
func (l *layout) column(name string) (found column, place int) {
	if i := slices.IndexFunc(l.columns, func(c column) bool { return c.name == name }); i >= 0 {
		found = l.columns[i]
	}
	for _, c := range l.columns {
		if c.table == found.table && c.number <= found.number {
			place++
		}
	}
	return found, place
}
