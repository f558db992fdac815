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

// hold returns a copy of text, in n if it fits.
func (n *Name) hold(text []byte) []byte { return append(n[:0], text...) }

func (n Name) String() string { return string(n.Bytes()) }

// Kind is what a statement does with an object.
type Kind uint8

// The kinds.
const (
	Use     Kind = iota + 1 // names it anywhere: views, policies, casts and domains apply
	Field                   // names it after a dot, where a function of one argument may stand
	Read                    // selects from it
	Call                    // calls it
	Write                   // changes its rows: triggers apply
	Change                  // updates or deletes some: cascades apply too
	Fill                    // fills in its defaults or, for a sequence, draws from it
	Empty                   // truncates it, and with it the tables that refer to it
	Declare                 // gives it to a variable as its type, which a backend looks up only once
	Build                   // names it other than as a table to read, so may make values of its row type
	Kinds
)

// Key is an object's folded name behind that of its schema, which is empty if the search path decides.
type Key []byte

// AppendKey appends a Key.
func AppendKey[S string | []byte](dst []byte, schema, name S) []byte {
	return append(append(append(dst, schema...), 1), name...)
}

// Schema returns the first part of k.
func (k Key) Schema() []byte { return k[:bytes.IndexByte(k, 1)] }

// Name returns the second part of k.
func (k Key) Name() []byte { return k[bytes.IndexByte(k, 1)+1:] }

// fitsKey reports whether a name can be part of a Key, and of a list of them.
func fitsKey(name []byte) bool {
	return len(name) < 256 && !slices.ContainsFunc(name, func(c byte) bool { return c <= 2 })
}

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
