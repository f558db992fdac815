package plain

import (
	"regexp"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// scanner gathers the facts of one text.
type scanner struct {
	*facts
	dialect sqltext.Dialect
	origin  origin
	kept    bool    // the server may keep its plans
	depth   int     // of texts within texts
	steps   *int    // what is left of maxSteps
	vars    *scope  // nil unless it is a body
	rows    []bool  // for each parameter of a template, whether it is a row
	detail  *detail // nil unless its deeds are wanted

	columns  bool // a word may be a column, and so is no variable for certain
	untagged bool // the client does not see the statement's command tag
	nesting  int  // of the expression that is being evaluated
	reread   int  // tokens that have been passed again, as arguments
}

// origin is where a text comes from.
type origin uint8

const (
	fromClient origin = iota
	fromBody
	fromTemplate
)

// Limits past which code is not proved.
const (
	maxDepth = 6
	maxSteps = 200_000 // about a microsecond each
)

func newScanner(d sqltext.Dialect, o origin) *scanner {
	steps := maxSteps
	return &scanner{facts: new(facts), dialect: d, origin: o, steps: &steps}
}

// inner returns a scanner for a text within s's, or nil if that is too deep.
func (s *scanner) inner(o origin) *scanner {
	if s.depth == maxDepth {
		s.tooLarge()
		return nil
	}
	inner := &scanner{facts: s.facts, dialect: s.dialect, origin: o, depth: s.depth + 1, steps: s.steps}
	if s.detail != nil {
		inner.detail = new(detail)
	}
	return inner
}

// step reports whether there is time to handle so many more bytes of a body, a template or a value.
func (s *scanner) step(bytes int) bool {
	if *s.steps -= 1 + bytes/32; *s.steps < 0 {
		s.tooLarge()
	}
	return *s.steps >= 0
}

// statements scans a text in SQL. A semicolon inside a rule or BEGIN ATOMIC ends a statement too, so what follows counts as run.
func (s *scanner) statements(sql []byte) {
	if s.origin != fromClient && !s.step(len(sql)) {
		return
	}
	c := newCursor(sql, s.dialect)
	for s.noteForeign(c); !c.done(); {
		s.nextStage()
		s.untagged = s.origin != fromClient
		s.command(c.takeStatement())
	}
	if c.invalid {
		s.unreadable()
	}
}

// code scans the body of a function or DO.
func (s *scanner) code(language, source string, vars *scope) {
	s.vars, s.Kinds = vars, s.Kinds|RunsCode
	switch {
	case hasHole(source):
		s.unreadable()
	case language == "sql":
		s.statements([]byte(source))
	case language == "plpgsql":
		s.plpgsql([]byte(source))
	default:
		s.refuse("is written in "+language, Unseen)
	}
	if s.Kinds.Has(Unseen) && (runsSQL.MatchString(source) || !knownLanguage.MatchString(language)) {
		s.Kinds |= HidesSQL
	}
}

// A body in a knownLanguage runs a text as SQL only by one of the words in runsSQL.
var (
	knownLanguage = regexp.MustCompile(`^(sql|plpgsql|plpython3u|plperlu?|pltclu?|plv8)$`)
	runsSQL       = regexp.MustCompile(`(?i)execute|cursor|spi_|find_function`)
)

// literal returns the value of the string or number at c, and notes that the facts depend on it.
func (s *scanner) literal(c *cursor) value {
	if s.origin == fromClient && len(s.inputs) <= maxInputs { // past which no verdict is kept
		s.inputs = append(s.inputs, input{literalInput, c.literals})
	}
	return literalValue(c, s.dialect, s.origin == fromTemplate)
}

func literalValue(c *cursor, d sqltext.Dialect, template bool) value {
	text, ok := string(c.text()), true
	if c.tok.Kind == sqltext.String {
		text, ok = c.lexer.StringValue(c.tok)
	}
	switch {
	case !ok || c.text()[0]|0x20 == 'n' || template && strings.Contains(text, literalHole): // N drops trailing spaces
		return unknown
	case template && hasHole(string(c.text())):
		return texts(text)
	}
	return constant(text, d)
}

// use refers to a name. The catalog is read in UTF-8.
func (s *scanner) use(parts []string, u use) {
	key := keyOf(parts)
	if key.Form != catalog.Named && s.origin != fromTemplate {
		s.unreadable()
		return
	}
	if !s.dialect.UTF8 && s.origin == fromClient && beyondASCII(key.Schema+key.Name) {
		s.refuse(foreignName.why, foreignName.kinds)
		return
	}
	s.refer(key, u)
}

func beyondASCII(text string) bool { return !sqltext.IsASCII([]byte(text)) }

// spelling is how far some names are from ASCII.
type spelling uint8

const (
	ascii         spelling = iota
	smallAndShort          // there is nothing to fold or cut
	anySpelling
)

// noteForeign looks for names beyond ASCII in a body or a template. Those of variables count too.
func (s *scanner) noteForeign(c cursor) {
	for ; s.origin != fromClient && s.foreign < anySpelling && !c.done(); c.advance() {
		spelt, _ := c.lexer.AppendIdent(nil, c.tok)
		switch name := string(spelt); {
		case !strings.ContainsFunc(name, func(r rune) bool { return r >= 0x80 && !hasHole(string(r)) }):
		case mayBeCut(name) || c.tok.Kind == sqltext.Word && name != strings.ToLower(name):
			s.foreign = anySpelling
		default:
			s.foreign = smallAndShort
		}
	}
}
