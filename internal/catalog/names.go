package catalog

import (
	_ "embed" // for the queries
	"encoding/json"
	"fmt"
	"regexp"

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
}

// Names answers an Ask.
type Names struct {
	TypeNames map[string]uint32
	Types     map[uint32]*Type // with the types under and inside those asked for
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
	CastFromText bool // a cast from text runs a function, and not the type's input
	Labels       []string

	// Of a domain:
	Base     uint32
	Modifier int32
	NotNull  bool
	Checks   []string // conditions on VALUE
}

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

// Effect is what a function's result depends on, from the most harmless up.
type Effect uint8

const (
	// Pure functions depend on their arguments and the session's settings.
	Pure Effect = iota
	// Shared functions give one result to all rows of a batch, such as now().
	Shared
	// Fresh functions give a new result at each call.
	Fresh
	// Unsafe functions may read tables, change state or name the backend.
	Unsafe
)

var (
	sharedFunctions = regexp.MustCompile(`^(now|(transaction|statement)_timestamp|age|txid_current|pg_current_xact_id)$`)
	// random() is missing because a flush sets its seed.
	freshFunctions = regexp.MustCompile(`^(nextval|clock_timestamp|gen_random_(uuid|bytes)|uuidv[47]|uuid_generate_v(1|1mc|4))$`)
	// Functions that are not immutable only because a setting or a type's output affects them.
	settingFunctions = regexp.MustCompile(`^(time|date|interval|json|enum_|cash_|convert|quote_|concat|array_to_|row_to_json|` +
		`to_(char|date|timestamp|number|json|tsvector)|(extract|make_timestamptz|overlaps|format|textanycat|anytextcat|` +
		`length|money|numeric|(current|session)_user|current_(database|schema|setting))$)`)
)

// Effect classifies f.
func (f Function) Effect() Effect {
	switch {
	case !f.Native || !f.Scalar:
		return Unsafe
	case sharedFunctions.MatchString(f.Name):
		return Shared
	case freshFunctions.MatchString(f.Name):
		return Fresh
	case f.Volatility == "i", f.Volatility == "s" && settingFunctions.MatchString(f.Name):
		return Pure
	}
	return Unsafe
}
