package catalog

import (
	_ "embed" // for the queries
	"encoding/json"
	"fmt"

	"pgcarpool/internal/sqltext"
)

//go:embed names.sql
var namesSQL string

// Ask lists what one statement and its table mention.
type Ask struct {
	Types     []uint32       `json:"types"`
	Calls     []uint32       `json:"calls"`
	TypeNames []string       `json:"typeNames"`
	Functions []sqltext.Name `json:"functions"`
	Operators []string       `json:"operators"`
	Sequences []string       `json:"sequences"`
	// Strings says that the statement keeps string literals. The server looks up a label or name in one only when it parses it.
	Strings bool `json:"-"`
}

// Names answers an Ask.
type Names struct {
	TypeNames map[string]uint32
	Types     map[uint32]*Type // with the types under and inside those asked for, and those that their checks cast to
	Functions []Function
	Sequences map[string]Sequence
}

// Type is a data type.
type Type struct {
	OID          uint32
	SQL          string // qualified and quoted, so that it implies no length
	Kind         string // pg_type.typtype
	Category     string // pg_type.typcategory
	Length       int
	Array        uint32 // the type of arrays of this type
	Element      uint32
	Usable       bool // the role may name it
	CastFromText bool // a cast from text or varchar runs a function or keeps the bytes, and is not the type's input
	Labels       []string

	// Of a domain:
	Base     uint32
	Modifier int32
	NotNull  bool
	Checks   []string // conditions on VALUE
}

// Values of Type.Kind.
const (
	KindComposite = "c"
	KindDomain    = "d"
	KindPseudo    = "p"
)

// Values of Type.Category.
const (
	CategoryDateTime = "D"
	CategoryRange    = "R"
)

// Function is a function that the statement may call.
type Function struct {
	// Asked is the name or decimal OID that led to it. It is empty for one
	// behind a user's operator, cast or domain.
	Asked      string
	Name       string
	Volatility string // pg_proc.provolatile
	Scalar     bool
	BuiltIn    bool
	Native     bool // built in, or written in C
}

// Resolve answers ask.
func Resolve(query Query, ask *Ask) (*Names, error) {
	param, err := json.Marshal(ask)
	if err != nil {
		return nil, err
	}
	text, err := query(namesSQL, string(param))
	if err != nil {
		return nil, fmt.Errorf("resolving names: %w", err)
	}
	names := &Names{}
	return names, decode(text, names)
}
