package catalog

import (
	_ "embed" // for the queries
	"encoding/json"
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

//go:embed names.sql
var namesTemplate string

var namesSQL = expand(namesTemplate)

// extensionSQL gives Function.Extension for a row of pg_proc called p.
const extensionSQL = `CASE WHEN p.oid >= 16384 AND p.probin IS NOT NULL THEN coalesce((
  SELECT (SELECT extname::text FROM pg_catalog.pg_extension WHERE oid = refobjid) FROM pg_catalog.pg_depend
  WHERE classid = 'pg_catalog.pg_proc'::regclass AND objid = p.oid AND deptype = 'e'), p.probin) END`

// Ask lists what one statement and its table mention.
type Ask struct {
	Types     []uint32       `json:"types"`
	Calls     []uint32       `json:"calls"`
	TypeNames []string       `json:"typeNames"`
	Functions []sqltext.Name `json:"functions"`
	Operators []string       `json:"operators"`
	Sequences []string       `json:"sequences"`
	// Casts is the table's. It only keeps an answer from before a new cast from being reused.
	Casts string `json:"casts"`
	// Constraint is the one that ON CONFLICT names, if any, of the table with the OID Table.
	Constraint string `json:"-"`
	Table      uint32 `json:"-"`
	// Sources are the tables in which the statement looks rows up.
	Sources map[sqltext.Name]*Source `json:"-"`
	// Strings says that the statement keeps string literals. The server looks up a label or name in one only when it parses it.
	Strings bool `json:"-"`
	// Spelled lists those of Calls that a plan's statements make by name, as Function.Asked has them.
	Spelled   []string  `json:"-"`
	Qualified []*Column `json:"-"` // those whose default is spelt out, with a name that may not be built in
}

// Key is equal for two that have no Sources, and get the same Names and Digest for one table.
func (a *Ask) Key() string {
	text, _ := json.Marshal([]any{a, a.Constraint, a.Strings, a.Spelled, a.Qualified}) // which has only plain values
	return string(text)
}

// Add adds what an expression mentions.
func (a *Ask) Add(e sqltext.Expr) {
	a.Functions = append(a.Functions, e.Funcs...)
	a.Operators = append(a.Operators, e.Operators...)
	a.Sequences = append(a.Sequences, e.Sequences...)
	a.TypeNames = append(a.TypeNames, TypeNames(e)...)
}

// TypeNames lists the types that e may cast to. A cast can be written as a call.
func TypeNames(e sqltext.Expr) (names []string) {
	for _, f := range e.Funcs {
		names = append(names, f.String())
	}
	for _, t := range e.Types {
		names = append(names, t.SQL)
	}
	return names
}

// Names answers an Ask.
type Names struct {
	TypeNames map[string]uint32
	Types     map[uint32]*Type // with the types under and inside those asked for, and those that their checks cast to
	Functions []Function
	Sequences map[string]Sequence
	// Conversions are the implicit casts that are not built in, and could fail.
	Conversions []Conversion

	// From Prove:
	Sources map[sqltext.Name]*Source `json:"-"` // the Ask's
	Reached map[uint32]*Table        `json:"-"` // the tables that are looked up, or that the functions write
	Drawn   map[uint32]Sequence      // among them, those that the functions draw from
	Lasting bool                     `json:"-"` // the condition covers all that the functions' plans hold
	Counts  bool                     // CountsSQL holds, and the role may ask
}

// Conversion is a cast from one type to any of a category.
type Conversion struct {
	From uint32
	To   string // a Type.Category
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
	Usable       bool   // the role may name it
	Receives     bool   // it has a binary input
	CastFromText bool   // a cast from text or varchar runs a function or keeps the bytes, and is not the type's input
	CastFromChar bool   // there is a cast from char
	ComparedIn   string // of an extension's type, the quoted schema of the =, <= and >= that its indexes use, if any
	Labels       []string
	Extension    string // of its input function; see Function.Extension

	// Of a domain:
	Base     uint32
	Modifier int32
	NotNull  bool
	Checks   []string     // conditions on VALUE
	Rules    []Expression // the same, with what they call
}

// Values of Type.Kind.
const (
	KindBase      = "b"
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
	// behind a user's operator or cast.
	Asked      string
	Stored     bool // a stored expression calls it, so Asked is its OID
	Name       string
	Volatility string // pg_proc.provolatile
	Arguments  int
	Scalar     bool
	BuiltIn    bool
	Loose      bool     // it is a user's, and another in its schema could fit the same arguments better
	Native     bool     // built in, or written in C with only constants as its default arguments
	Extension  string   // that has it, if it is written in C; or else its library
	Types      []uint32 // of its result and arguments

	OID             uint32
	Coded           bool // it is a user's, in SQL or PL/pgSQL
	Inlined         bool // it is in SQL, and the planner may put its body in its place
	Schema          string
	ComputesDefault bool        // an argument's default is more than a constant
	Work            *plain.Work `json:"-"` // of one that is Coded; see Prove
	inBody          bool        // it comes from Called
}

// Values of Function.Volatility.
const (
	Immutable = "i"
	Stable    = "s"
)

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
