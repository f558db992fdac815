package classify

import (
	"bytes"

	"pgcarpool/internal/sqltext"
)

// maxDepth bounds how far SQL inside string literals is followed.
const maxDepth = 4

// Classify replaces s with the summary of sql. It reuses s's memory.
func (s *Summary) Classify(sql []byte, d sqltext.Dialect) {
	s.Reset()
	*s = Summary{
		Footprint: s.Footprint, Commands: s.Commands[:0], Sources: s.Sources[:0],
		SettingParams: s.SettingParams[:0], SequenceCalls: s.SequenceCalls[:0],
	}
	sc := scanner{cursor: newCursor(sql, d), out: s, dialect: d}
	sc.run()
}

// Body returns the footprint of a function body in SQL or PL/pgSQL.
func Body(source []byte, d sqltext.Dialect) Footprint { return body(source, d, 1).Footprint }

func body(source []byte, d sqltext.Dialect, depth int) *Summary {
	var s Summary
	if depth > maxDepth {
		s.Effects = Opaque
		return &s
	}
	sc := scanner{cursor: newCursor(source, d), out: &s, dialect: d, depth: depth}
	sc.run()
	if sc.dynamic {
		sc.followStrings(source)
	}
	return &s
}

// cursor is a lexer and its current token. Copy it to look ahead.
type cursor struct {
	lexer sqltext.Lexer
	tok   sqltext.Token
}

func newCursor(sql []byte, d sqltext.Dialect) cursor {
	c := cursor{lexer: sqltext.NewLexer(sql, d)}
	c.advance()
	return c
}

func (c *cursor) advance() { c.tok = c.lexer.Next() }

func (c *cursor) is(text string) bool { return c.lexer.Is(c.tok, text) }

// take passes the given tokens if they all come next.
func (c *cursor) take(texts ...string) bool {
	if !c.is(texts[0]) {
		return false
	}
	ahead := *c
	for _, text := range texts {
		if !ahead.is(text) {
			return false
		}
		ahead.advance()
	}
	*c = ahead
	return true
}

// punct returns the current token's first byte if it is punctuation, or else zero.
func (c *cursor) punct() byte {
	if c.tok.Kind != sqltext.Punct {
		return 0
	}
	return c.lexer.Text(c.tok)[0]
}

func (c *cursor) atEnd() bool { return c.tok.Kind == sqltext.EOF || c.punct() == ';' }

func (c *cursor) atIdent() bool {
	return c.tok.Kind == sqltext.Word || c.tok.Kind == sqltext.QuotedIdent
}

// ident returns the current identifier, folded, in buf if it fits.
func (c *cursor) ident(buf *Name) []byte {
	name, _ := c.lexer.AppendIdent(buf[:0], c.tok)
	return name
}

// scanner walks a text once. At the start of each statement it also looks ahead for a command.
type scanner struct {
	cursor
	out     *Summary
	dialect sqltext.Dialect
	depth   int // 0 for a client's text, more inside a body

	// Of the current statement.
	form       form
	nameStart  int  // where the current qualified name began
	qualified  bool // the last token was a dot
	afterFrom  bool // the current name stands for a table
	target     Ref  // the relation last written
	parens     int
	selects    uint64 // by depth of parentheses: whether that level is a query,
	inFrom     uint64 // and whether it is in its FROM clause
	inert      bool   // it is DDL that runs none of the functions that it names
	atomicBody int    // depth of BEGIN ATOMIC and CASE, in which a semicolon ends nothing

	ended     bool // a transaction has ended
	discarded bool // the values of sequences have been discarded
	dynamic   bool // a body runs SQL from a string
	foreign   bool // and that string's statements are not all begun by a literal
}

// form is the broad class of a statement.
type form uint8

const (
	utility    form = iota
	query           // SELECT and DML
	invocation      // CALL and EXECUTE, whose arguments allow no subquery
	definition      // DDL
	control         // a client's SAVEPOINT and the like, whose names are of no object, and often new each time
)

func (sc *scanner) run() {
	for sc.tok.Kind != sqltext.EOF {
		if sc.atEnd() {
			sc.advance()
			continue
		}
		sc.form, sc.inert, sc.parens, sc.target, sc.selects, sc.inFrom = utility, false, 0, 0, 1, 0
		commands := len(sc.out.Commands)
		sc.command()
		end := sc.statement()
		if commands < len(sc.out.Commands) {
			sc.out.Commands[commands].End = end
		}
		sc.out.Runs = sc.out.Runs || sc.form == query || sc.form == invocation
		sc.out.Queries = sc.out.Queries || sc.form != utility && sc.form != control && !sc.inert
		sc.out.Count++
	}
}

// statement passes the current statement and returns where its last token ends.
func (sc *scanner) statement() (end int) {
	for sc.tok.Kind != sqltext.EOF {
		end = sc.tok.End
		switch sc.tok.Kind {
		case sqltext.Word, sqltext.QuotedIdent:
			if opensBlock := sc.word(); opensBlock {
				return end
			}
			continue
		case sqltext.String:
			sc.out.Strings = true
			sc.out.Clock = sc.out.Clock || readsClock(sc.lexer.Text(sc.tok))
		case sqltext.Invalid:
			if sc.depth <= 1 { // deeper text is often a fragment
				sc.out.Effects |= Unknown
			}
		}
		switch p := sc.punct(); {
		case p == ';' && (sc.depth > 0 || sc.parens <= 0 && sc.atomicBody == 0):
			return sc.tok.Start
		case p == '(':
			sc.parens++
			sc.selects, sc.inFrom = sc.selects&^sc.level(), sc.inFrom&^sc.level()
		case p == ')':
			sc.parens--
		}
		sc.qualified = sc.punct() == '.'
		sc.afterFrom = sc.afterFrom && sc.qualified || sc.punct() == ',' && sc.inFrom&sc.level() != 0
		sc.advance()
	}
	return end
}

// word passes an identifier or keyword. It reports whether a statement of a body may start next.
func (sc *scanner) word() (opensBlock bool) {
	if sc.form == control {
		sc.advance()
		return false
	}
	name, keyword := sc.ident(&sc.out.word), sc.tok.Kind == sqltext.Word && !sc.qualified
	if !sc.qualified {
		sc.nameStart = sc.tok.Start
	}
	sc.qualified = false
	ref := sc.out.refer(Use, name)
	sc.advance()
	switch {
	case sc.inert:
		sc.mention(name)
	case sc.punct() == '(':
		sc.out.addRef(ref.As(Call))
		sc.call(name)
	case sc.afterFrom && sc.punct() != '.':
		sc.out.Sources = append(sc.out.Sources, ref)
	}
	sc.afterFrom = sc.afterFrom && sc.punct() == '.'
	switch string(name) {
	case "pg_temp":
		sc.out.Effects |= MayHold
	case "pg_prepared_statements":
		sc.out.Effects |= ListsPrepared
	}
	return keyword && sc.keyword(name)
}

// keyword notes what a keyword means wherever it stands. The cursor is just past it.
func (sc *scanner) keyword(word []byte) (opensBlock bool) {
	switch string(word) {
	case "insert", "merge":
		if ahead := sc.cursor; ahead.take("into") {
			sc.writes(ahead, true)
			sc.advance()
		}
	case "update":
		sc.writes(sc.cursor, false)
	case "delete":
		if ahead := sc.cursor; ahead.take("from") {
			sc.writes(ahead, false)
		}
	case "default":
		if sc.target != 0 {
			sc.out.addRef(sc.target.As(Fill))
		}
	case "into":
		sc.selectInto()
	case "copy", "explain":
		sc.out.Queries = true
	case "distinct":
		sc.take("from") // a comparison, not a FROM clause
	case "from", "join", "lateral":
		sc.inFrom |= sc.selects & sc.level()
		sc.afterFrom = sc.inFrom&sc.level() != 0
	case "table":
		sc.afterFrom = sc.form == query
	case "select", "group", "order", "returning", "window", "set":
		sc.selects, sc.inFrom = sc.selects|sc.level(), sc.inFrom&^sc.level()
	case "execute":
		sc.execute()
	case "atomic", "case", "end":
		sc.nest(word)
	case "begin", "then", "else", "loop":
		return sc.depth > 0
	}
	return false
}

// level returns the bit of the current depth of parentheses, or none if that is very deep.
func (sc *scanner) level() uint64 { return 1 << uint(max(sc.parens, 0)) }

// nest follows the blocks of a function body written in place.
func (sc *scanner) nest(word []byte) {
	switch opens := string(word) != "end"; {
	case string(word) == "atomic" && sc.form == definition && sc.parens == 0, opens && sc.atomicBody > 0:
		sc.atomicBody++
	case !opens && sc.atomicBody > 0:
		sc.atomicBody--
	}
}

// writes records that the relation named at c is written.
func (sc *scanner) writes(c cursor, fills bool) {
	if c.take("only"); c.is("set") || sc.inert {
		return
	}
	var name []byte
	for more := true; more && c.atIdent(); more = c.take(".") {
		name = c.ident(&sc.out.name)
		c.advance()
	}
	if name == nil {
		return
	}
	if string(name) == "pg_settings" {
		sc.out.Effects |= AnySetting
	}
	sc.target = sc.out.refer(Write, name)
	if fills {
		sc.out.addRef(sc.target.As(Fill))
	}
}

// selectInto handles an INTO that follows no INSERT. In a body it mostly names a variable.
func (sc *scanner) selectInto() {
	if sc.depth == 0 {
		sc.out.Effects |= ChangesSchema | MayHold
	}
	if ahead := sc.cursor; ahead.takeTemporary() {
		sc.out.Effects |= MayHold
	}
}

func (c *cursor) takeTemporary() bool {
	_ = c.take("global") || c.take("local")
	return c.take("temp") || c.take("temporary")
}

// readsClock reports whether a short literal holds a word that date and time input reads as the present.
func readsClock(literal []byte) bool {
	const longest = len("E'yesterday 00:00:00.000000+00:00'")
	if len(literal) > longest {
		return false
	}
	var buf [longest]byte
	lower := buf[:len(literal)]
	for i, c := range literal {
		lower[i] = c | 0x20
	}
	for _, word := range [...]string{"now", "today", "tomorrow", "yesterday"} {
		if bytes.Contains(lower, []byte(word)) {
			return true
		}
	}
	return false
}
