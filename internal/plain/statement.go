package plain

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Statement is the text of a Query or Parse, or a FunctionCall. It borrows the text and the types.
type Statement struct {
	sql      []byte
	dialect  sqltext.Dialect
	types    []uint32
	kept     bool
	function uint32
	shape    digest // of all but the values of its literals
}

// Query returns the Statement of a simple query.
func Query(sql []byte, d sqltext.Dialect) Statement {
	return shaped(Statement{sql: sql, dialect: d})
}

// Parse returns the Statement of a Parse that declares the given types.
func Parse(sql []byte, d sqltext.Dialect, types []uint32) Statement {
	return shaped(Statement{sql: sql, dialect: d, types: types, kept: true})
}

// FunctionCall returns the Statement of the message of that name.
func FunctionCall(oid uint32, d sqltext.Dialect) Statement {
	return shaped(Statement{dialect: d, function: oid})
}

func shaped(st Statement) Statement {
	var h hasher
	var word [4]byte
	h.flags(st.dialect.StandardStrings, st.dialect.UTF8, st.kept)
	h.add(0, binary.LittleEndian.AppendUint32(word[:0], st.function))
	for _, oid := range st.types {
		h.add(0, binary.LittleEndian.AppendUint32(word[:0], oid))
	}
	kept := st.kept
	for c := newCursor(st.sql, st.dialect); !c.done(); c.advance() {
		switch {
		case c.tok.Kind == sqltext.String:
			h.flags(true, kept && freezesTime(&c))
		case c.tok.Kind == sqltext.Number && c.text()[0] < 0x80:
			h.flags(false)
		default:
			h.add(byte(c.tok.Kind), c.text())
			kept = kept || c.lexer.Is(c.tok, "prepare")
		}
	}
	st.shape = h.sum()
	return st
}

// input is one of the things besides its shape that a statement's verdict may depend on.
type input struct {
	kind inputKind
	n    int // from 0
}

type inputKind uint8

const (
	noInput inputKind = iota
	literalInput
	paramInput
	pathInput
)

// inputAt returns the input that an argument is, if it is a string or parameter with no cast that could change it.
func inputAt(c cursor) (in input) {
	switch c.tok.Kind {
	case sqltext.String:
		in = input{literalInput, c.literals}
	case sqltext.Param:
		n, err := strconv.Atoi(string(c.text()[1:]))
		if err != nil || n < 1 {
			return input{}
		}
		in = input{paramInput, n - 1}
	}
	if c.advance(); c.take("::") {
		if c.take("pg_catalog", "."); !c.takeAny("text", "varchar", "regclass", "bool", "boolean") {
			return input{}
		}
	}
	if !c.done() {
		return input{}
	}
	return in
}

// Path returns the schemas that a session may search, with Unknown if there may be others. It is rarely called.
type Path func() []string

// claim is a statement apart from its text.
type claim struct {
	facts   *facts
	root    *Root
	dialect sqltext.Dialect
	values  map[input]value // any other is not known
	schemas []string
}

func (c claim) path() []string {
	if c.schemas == nil {
		return []string{Unknown}
	}
	return c.schemas
}

func (c claim) valueOf(arg argument) value {
	if arg.input.kind == noInput {
		return arg.value
	} else if v, known := c.values[arg.input]; known {
		return v
	}
	return unknown
}

// maxInput is the length past which the value of an argument is not known.
const maxInput = 16 << 10

func (st *Statement) claim(params [][]byte, path Path) claim {
	s := newScanner(st.dialect, fromClient)
	s.kept = st.kept
	if s.statements(st.sql); st.function != 0 {
		s.call(catalog.ByOID(st.function), nil)
	}
	for _, oid := range st.types {
		s.referOID(oid, typed)
	}
	c := claim{facts: s.facts, dialect: st.dialect, values: map[input]value{}}
	if path != nil {
		c.schemas = append([]string{}, path()...)
	}
	wanted := map[input]bool{}
	for _, call := range s.calls {
		for _, arg := range call.args {
			if wanted[arg.input] = true; arg.input.kind == paramInput && arg.input.n < len(params) {
				c.values[arg.input] = st.paramValue(arg.input.n, params[arg.input.n])
			}
		}
	}
	for at := newCursor(st.sql, st.dialect); len(wanted) > 0 && !at.done(); at.advance() {
		if in := (input{literalInput, at.literals}); isLiteral(at.tok) && wanted[in] && len(at.text()) <= maxInput {
			c.values[in] = literalValue(&at, st.dialect, false)
		}
	}
	return c
}

// paramValue returns a parameter's value. Its format is not known, but that of a text or a truth value tells itself.
func (st *Statement) paramValue(n int, param []byte) value {
	const unknownOID = 705
	t := textType
	if n < len(st.types) && st.types[n] != 0 && st.types[n] != unknownOID {
		t = datatypeOf(st.types[n])
	}
	switch {
	case param == nil:
		return null
	case len(param) > maxInput || t != textType && t != truthType:
		return unknown
	case len(param) == 1 && param[0] <= 1:
		return texts(string(param))
	case strings.ContainsFunc(string(param), func(r rune) bool { return r < '\t' || r == '\ufffd' }):
		return unknown
	}
	return constant(string(param), st.dialect)
}
