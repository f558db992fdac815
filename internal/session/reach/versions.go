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
		for i, name := range only {
			only[i] = strconv.Quote(name)
		}
		sql, args = versionsSQL+" WHERE name = ANY ($1::name[]) GROUP BY name", []string{"{" + strings.Join(only, ",") + "}"}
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

// unspeakable stands for a name that reads differently in some encodings, and so cannot be asked for.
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
	own := map[classify.Ref]string{}
	for name := range f.Names() {
		remember(own, string(name))
	}
	names := []string{}
	for ref := range some {
		name, ours := g.names[ref.As(classify.Use)]
		written, theirs := own[ref.As(classify.Use)]
		if name == unspeakable || written == unspeakable || !ours && !theirs {
			return false
		}
		names = append(names, max(name, written)) // they are equal, or one is missing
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
