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
