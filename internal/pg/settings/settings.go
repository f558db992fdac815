// Package settings has the values of run-time settings, and the SQL that gives one to a session.
package settings

import (
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Set holds the run-time settings that differ from a login's defaults.
// It is immutable, and == is exact and cheap. The zero value is empty.
//
// Names are case-insensitive. Values are as set_config takes them, and hold no NUL.
type Set struct {
	pairs unique.Handle[string] // each name and each value ends in NUL; sorted by name
}

// FromPairs returns the Set of names and values that each end in NUL, and are sorted by name.
func FromPairs(pairs string) Set {
	if pairs == "" {
		return Set{}
	}
	return Set{unique.Make(pairs)}
}

func (s Set) text() string {
	if s == (Set{}) {
		return ""
	}
	return s.pairs.Value()
}

func cutPair(pairs string) (name, value, rest string) {
	name, rest, _ = strings.Cut(pairs, "\x00")
	value, rest, _ = strings.Cut(rest, "\x00")
	return name, value, rest
}

// All yields the settings in the order of their lower-case names.
func (s Set) All() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for rest := s.text(); rest != ""; {
			var name, value string
			if name, value, rest = cutPair(rest); !yield(name, value) {
				return
			}
		}
	}
}

// Outside yields the names in s that other lacks. It passes over each set once, since the pool calls it under its lock.
func (s Set) Outside(other Set) iter.Seq[string] {
	return func(yield func(name string) bool) {
		found, _, rest := cutPair(other.text())
		for name := range s.All() {
			for found < name && rest != "" {
				found, _, rest = cutPair(rest)
			}
			if found != name && !yield(name) {
				return
			}
		}
	}
}

// locate returns where a lower-case name's pair is, or would go.
func (s Set) locate(name string) (start, end int) {
	for pairs := s.text(); start < len(pairs); start = end {
		found, _, rest := cutPair(pairs[start:])
		if end = len(pairs) - len(rest); found == name {
			return start, end
		} else if found > name {
			break
		}
	}
	return start, start
}

// Get returns a setting's value, and whether it is set.
func (s Set) Get(name string) (string, bool) {
	start, end := s.locate(FoldName(name))
	_, value, _ := cutPair(s.text()[start:end])
	return value, start < end
}

// With returns s with one setting added or replaced.
func (s Set) With(name, value string) Set { return s.WithAll(Param{name, value}) }

// WithAll is With for several settings, at the cost of one.
func (s Set) WithAll(changes ...Param) Set {
	all := make([]Param, 0, 16)
	for name, value := range s.All() {
		all = append(all, Param{name, value})
	}
	for _, change := range changes {
		change.Name = FoldName(change.Name)
		if i, found := slices.BinarySearchFunc(all, change, byName); found {
			all[i] = change
		} else {
			all = slices.Insert(all, i, change)
		}
	}
	pairs := make([]byte, 0, 512)
	for _, p := range all {
		pairs = wire.AppendString(wire.AppendString(pairs, p.Name), p.Value)
	}
	return FromPairs(string(pairs))
}

// Overlay returns s with all of other's settings added or replaced.
func (s Set) Overlay(other Set) Set {
	var changes []Param
	for name, value := range other.All() {
		changes = append(changes, Param{name, value})
	}
	return s.WithAll(changes...)
}

func byName(a, b Param) int { return strings.Compare(a.Name, b.Name) }

// Without returns s with one setting removed.
func (s Set) Without(name string) Set {
	start, end := s.locate(FoldName(name))
	if start == end {
		return s
	}
	return FromPairs(s.text()[:start] + s.text()[end:])
}

// FoldName lowers ASCII letters only, as the server does.
func FoldName(name string) string {
	var folded []byte
	for i := range len(name) {
		if 'A' <= name[i] && name[i] <= 'Z' {
			if folded == nil {
				folded = []byte(name)
			}
			folded[i] += 'a' - 'A'
		}
	}
	if folded == nil {
		return name
	}
	return string(folded)
}

// IsCustom reports whether a setting belongs to an application or an extension.
func IsCustom(name string) bool { return strings.Contains(name, ".") }

// ParseDuration reads a time as SHOW prints it: "0", "250ms", "5s", "2min", "1h" or "1d".
func ParseDuration(text string) (time.Duration, error) {
	if days, ok := strings.CutSuffix(text, "d"); ok {
		n, err := strconv.Atoi(days)
		return time.Duration(n) * 24 * time.Hour, err
	}
	return time.ParseDuration(strings.TrimSuffix(text, "in"))
}
