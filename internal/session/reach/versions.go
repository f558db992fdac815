package reach

import (
	_ "embed"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"pgcarpool/internal/session/classify"
)

//go:embed versions.sql
var versionsSQL string

// versions holds a number for each name that the database has, by its Use. DDL on an object of that name
// changes the number, if it could change what the object reaches.
type versions map[classify.Ref]int64

// readVersions reads the versions of the given names or, given nil, of all. It returns the names found too.
func readVersions(ask Ask, only []string) (versions, map[classify.Ref]string, error) {
	sql, args := versionsSQL+" GROUP BY name", []string(nil)
	if only != nil {
		// No name here has a line break, and a list of lines needs no escapes in any encoding.
		sql = versionsSQL + ` WHERE name = ANY (string_to_array($1, chr(10))::name[]) GROUP BY name`
		args = []string{strings.Join(append(only, "pg_class"), "\n")} // one more, or the empty name alone would be none
	}
	rows, err := ask(sql, args...)
	if err != nil {
		return nil, nil, fmt.Errorf("check the catalog: %w", err)
	}
	found, names := versions{}, map[classify.Ref]string{}
	for _, row := range rows {
		version, err := strconv.ParseInt(row[len(row)-1], 10, 64)
		if err != nil {
			return nil, nil, fmt.Errorf("check the catalog: %w", err)
		}
		found[remember(names, row[0])] += version
	}
	return found, names, nil
}

// unspeakable stands for a name that was read in an encoding that the next client may not share.
const unspeakable = "\x00"

// remember adds a name to names, and returns its Use.
func remember(names map[classify.Ref]string, name string) classify.Ref {
	ref := classify.NewRef(classify.Use, name)
	if strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r > '~' }) {
		names[ref] = unspeakable
	} else if _, known := names[ref]; !known {
		names[ref] = name
	}
	return ref
}

// roots yields the given Refs of f, and those that f reaches without naming them.
func roots(f *classify.Footprint, refs []classify.Ref) iter.Seq[classify.Ref] {
	return func(yield func(classify.Ref) bool) {
		for _, ref := range refs {
			if !yield(ref) {
				return
			}
		}
		if yield(ambient()) && f.Effects.Has(classify.ChangesSchema) {
			yield(eventTriggers())
		}
	}
}

// exercised yields the roots whose definitions the server may have acted on. It leaves out the names in plain
// DDL, or a migration would have the catalog read again after each of its statements.
func exercised(f *classify.Footprint) iter.Seq[classify.Ref] {
	refs := f.Refs
	if f.Effects.Has(classify.ChangesSchema) && !f.Queries && !f.Acts() {
		refs = nil
	}
	return roots(f, refs)
}

type refs map[classify.Ref]bool

// closure returns all that f exercised, directly or not, but for what is to be left out. g may be nil.
func (g *graph) closure(f *classify.Footprint, leftOut refs) refs {
	found := refs{}
	for work := slices.Collect(exercised(f)); len(work) > 0; work = work[1:] {
		if ref := work[0]; !found[ref] && !leftOut[ref] {
			if found[ref] = true; g != nil {
				work = append(work, g.callees[ref]...)
			}
		}
	}
	return found
}

// matches reports whether the objects behind some Refs are certainly as g has them.
func (g *graph) matches(ask Ask, f *classify.Footprint, some refs) bool {
	if g == nil || f.Nameless || some[classify.AnyFunction()] {
		return false
	}
	names, named := []string{}, refs{}
	for name := range f.Names() {
		ref := classify.NewRef(classify.Use, name)
		if some[ref] || some[ref.As(classify.Call)] || some[ref.As(classify.Write)] || some[ref.As(classify.Fill)] {
			names, named[ref] = append(names, string(name)), true
		}
	}
	for ref := range some {
		if name, known := g.names[ref.As(classify.Use)]; known {
			names = append(names, name)
		} else if !named[ref.As(classify.Use)] {
			return false
		}
	}
	if slices.ContainsFunc(names, func(name string) bool { return strings.ContainsAny(name, unspeakable+"\n") }) {
		return false
	}
	slices.Sort(names)
	now, _, err := readVersions(ask, slices.Compact(names))
	for ref := range some {
		if now[ref.As(classify.Use)] != g.versions[ref.As(classify.Use)] {
			return false
		}
	}
	return err == nil
}
