package classify

import (
	"bytes"
	"slices"
	"strings"
)

// Name is an identifier cut to the 63 bytes that the server compares. It is a map key that needs no allocation.
type Name [64]byte

// NameOf returns text as a Name.
func NameOf(text []byte) (n Name) {
	copy(n[:len(n)-1], text)
	return n
}

// Bytes returns the name's text.
func (n *Name) Bytes() []byte { return n[:bytes.IndexByte(n[:], 0)] }

func (n Name) String() string { return string(n.Bytes()) }

// Ref is a hash of an object's unqualified name and of what a statement does with the object.
// Objects that share a Ref are taken together, which can only widen a footprint.
type Ref uint64

// RefKind is what a statement does with an object.
type RefKind uint8

// The kinds of Ref.
const (
	Use   RefKind = iota // names it anywhere: views and policies apply
	Call                 // calls it
	Write                // changes its rows: triggers apply
	Fill                 // fills in its defaults or, for a sequence, draws from it
)

// NewRef returns the Ref to a folded name. Of non-ASCII bytes, which vary with the encoding, it takes only
// whether there are any.
func NewRef[S string | []byte](kind RefKind, name S) Ref {
	const offset, prime = 14695981039346656037, 1099511628211 // FNV-1a
	hash, foreign := Ref(offset), Ref(0)
	for i := range min(len(name), len(Name{})-1) {
		if name[i] < 0x80 {
			hash = (hash ^ Ref(name[i])) * prime
		} else {
			foreign = prime
		}
	}
	return (hash + foreign).As(kind)
}

// AnyFunction is the Ref of a call whose name is not known.
func AnyFunction() Ref { return NewRef(Call, "\x00") }

// Kind returns what is done with the object.
func (r Ref) Kind() RefKind { return RefKind(r & 3) }

// As returns the Ref of another kind to the same name.
func (r Ref) As(kind RefKind) Ref { return r&^3 | Ref(kind) }

// IsCustom reports whether a setting's name has a prefix. The server cannot list such settings.
func IsCustom(name string) bool { return strings.Contains(name, ".") }

// PerTransaction reports whether a setting ends with its transaction, however it was set.
func PerTransaction(name string) bool {
	return name == "transaction_isolation" || name == "transaction_read_only" || name == "transaction_deferrable"
}

// ParsingSettings returns the settings that give a statement's text its meaning: those that the server reports,
// and the rest.
func ParsingSettings() (reported, unreported []string) {
	return []string{"client_encoding", "standard_conforming_strings", "DateStyle", "IntervalStyle", "TimeZone"},
		[]string{"array_nulls", "transform_null_equals", "xmloption", "lc_monetary", "timezone_abbreviations"}
}

// AffectsParsing reports whether name is one of ParsingSettings.
func AffectsParsing(name string) bool {
	reported, unreported := ParsingSettings()
	is := func(other string) bool { return strings.EqualFold(name, other) }
	return slices.ContainsFunc(reported, is) || slices.ContainsFunc(unreported, is)
}

// FoldSetting returns a setting's name as the server compares it.
func FoldSetting(name []byte) string {
	folded := bytes.Clone(name)
	for i, c := range folded {
		if 'A' <= c && c <= 'Z' {
			folded[i] += 'a' - 'A'
		}
	}
	return string(folded)
}
