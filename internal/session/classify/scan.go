package classify

import (
	"unicode/utf8"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// maxDepth bounds how far blocks within blocks are followed.
const maxDepth = 4

// Classify replaces s with the summary of sql. It reuses s's memory.
func (s *Summary) Classify(sql []byte, d sqltext.Dialect) {
	*s = Summary{Commands: s.Commands[:0], SequenceCalls: s.SequenceCalls[:0]}
	sc := scanner{cursor: newCursor(sql, d), out: s, dialect: d, room: roomFor(sql)}
	sc.run()
	counted, runes := 0, 0
	for i := range s.Commands {
		if c := &s.Commands[i]; c.Verb == Prepare {
			runes += utf8.RuneCount(sql[counted:c.Head])
			counted, c.Runes = c.Head, runes
		}
	}
}

// roomFor returns how many commands of a text are kept. They take no more memory than the text, or a little.
func roomFor(sql []byte) int { return 1024 + len(sql)/128 }

// body returns the summary of a block in PL/pgSQL.
func body(source []byte, d sqltext.Dialect, depth int) *Summary {
	var s Summary
	if depth > maxDepth {
		s.Writes, s.Fills = true, true
		return &s
	}
	sc := scanner{cursor: newCursor(source, d), out: &s, dialect: d, depth: depth, room: roomFor(source)}
	sc.inBody = true
	sc.run()
	return &s
}

// cursor is a lexer and its current token. Copy it to look ahead.
type cursor struct {
	lexer  sqltext.Lexer
	tok    sqltext.Token
	inBody bool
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
	_, ok := c.lexer.Accept(&c.tok, texts...)
	return ok
}

// punct returns the current token's first byte if it is punctuation, or else zero.
func (c *cursor) punct() byte {
	if c.tok.Kind != sqltext.Punct {
		return 0
	}
	return c.lexer.Text(c.tok)[0]
}

func (c *cursor) atEnd() bool { return c.tok.Kind == sqltext.EOF || c.punct() == ';' }

// atBoundary reports whether a statement ends here, or another may start. No look-ahead passes that, so the scan is linear.
func (c *cursor) atBoundary() bool {
	return c.atEnd() || c.inBody && c.tok.Kind == sqltext.Word && (c.is("begin") || c.is("then") || c.is("else") || c.is("loop"))
}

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
	depth   int  // 0 for a client's text, more inside a body
	room    int  // for commands
	thinned int  // how many withoutRepeats has last left
	crowded bool // half of the room has been in use

	// Of the current statement.
	head       cursor
	form       form
	reads      reading
	relationAt int       // where a keyword has called for the name of a relation
	nameStart  int       // where the current qualified name began
	qualified  bool      // the last token was a dot
	afterFrom  bool      // the current name stands for a table
	schema     qualifier // the word before that dot
	with       bool      // it starts with WITH, and no INSERT has been met yet
	parens     int
	selects    uint64 // by depth of parentheses: whether that level is a query,
	inFrom     uint64 // and whether it is in its FROM clause
	creates    bool   // it is a CREATE
	routine    bool   // of a function or a procedure
	atomicBody bool   // the cursor is between its BEGIN ATOMIC and END, where a semicolon ends nothing

	discarded bool // the values of sequences have been discarded
}

type qualifier uint8

const (
	noSchema qualifier = iota
	catalogSchema
	otherSchema
)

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
		sc.form, sc.creates, sc.with, sc.parens, sc.selects, sc.inFrom = utility, false, false, 0, 1, 0
		sc.head, sc.reads, sc.relationAt, sc.routine = sc.cursor, undecided, -1, false
		head := sc.tok.Start
		sc.command()
		end := sc.statement()
		first := len(sc.out.Commands)
		for ; first > 0 && sc.out.Commands[first-1].Index == sc.out.Count; first-- {
			sc.out.Commands[first-1].Head = head
		}
		if first < len(sc.out.Commands) {
			sc.out.Commands[first].End = end
		}
		sc.out.Runs = sc.out.Runs || sc.form == query || sc.form == invocation
		sc.out.Early = sc.out.Early || sc.head.precedesSnapshot()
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
		case sqltext.Param:
			sc.out.Params = true
		case sqltext.Operator:
			sc.out.reaches = true
		}
		switch p := sc.punct(); {
		case p == ';' && (sc.depth > 0 || sc.parens <= 0 && !sc.atomicBody):
			return sc.tok.Start
		case p == ';' && sc.atomicBody: // no statement of a body starts with END, which anywhere else may be a column's name
			ahead := sc.cursor
			sc.atomicBody = !ahead.take(";", "end")
		case p == '(':
			sc.parens++
			sc.selects, sc.inFrom = sc.selects&^sc.level(), sc.inFrom&^sc.level()
		case p == ')':
			sc.parens--
		}
		if sc.qualified = sc.punct() == '.'; !sc.qualified {
			sc.schema = noSchema
		}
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
	name, keyword, field := sc.ident(&sc.out.word), sc.tok.Kind == sqltext.Word && !sc.qualified, sc.qualified
	if !field {
		sc.nameStart, sc.schema = sc.tok.Start, noSchema
	}
	sc.qualified = false
	sc.advance()
	switch next := sc.punct(); {
	case keyword && isGrammar(name):
	case next == '.':
		if sc.schema = otherSchema; string(name) == "pg_catalog" {
			sc.schema = catalogSchema
		}
	case next == '(':
		sc.call(name)
	case sc.afterFrom, field:
		sc.out.reaches, sc.out.Reads = true, sc.out.Reads || sc.afterFrom
	}
	sc.afterFrom = sc.afterFrom && (sc.punct() == '.' || keyword && string(name) == "only")
	return keyword && sc.keyword(name)
}

// isGrammar reports whether a word is one of the commonest keywords, which no statement uses as an object's name without quotes.
func isGrammar(word []byte) bool {
	switch string(word) {
	case "select", "from", "where", "and", "or", "not", "null", "as", "on", "into", "in", "order", "group", "limit", "returning",
		"case", "when", "then", "else", "end", "true", "false", "default", "distinct", "desc", "asc", "for", "with", "do", "to", "values":
		return true
	}
	return false
}

// keyword notes what a keyword means wherever it stands. The cursor is just past it.
func (sc *scanner) keyword(word []byte) (opensBlock bool) {
	switch string(word) {
	case "as", "with", "recursive", "table", "copy":
		sc.relationAt = sc.tok.Start
	}
	switch string(word) {
	case "insert", "merge":
		if sc.take("into") {
			sc.out.Writes, sc.out.Fills = true, true
			if sc.relationAt = sc.tok.Start; sc.with && string(word) == "insert" {
				sc.add(Insert)
				sc.with = false
			}
		}
	case "update", "delete":
		sc.out.Writes = sc.out.Writes || sc.atIdent()
	case "default":
		sc.out.Fills = sc.out.Fills || sc.out.Writes && sc.form != definition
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
	case "begin":
		if sc.routine && sc.parens == 0 && !sc.atomicBody && sc.take("atomic") {
			sc.atomicBody = !sc.is("end")
		}
		return sc.depth > 0
	case "then", "else", "loop":
		return sc.depth > 0
	}
	return false
}

// execute follows EXECUTE: of a prepared statement in a client's text, of a string in a block.
func (sc *scanner) execute() {
	if sc.depth > 0 {
		sc.out.Writes, sc.out.Fills = true, true
	} else if sc.form != definition || sc.creates && !sc.is("function") && !sc.is("procedure") {
		sc.named(Execute, sc.cursor)
	}
}

// level returns the bit of the current depth of parentheses, or none if that is very deep.
func (sc *scanner) level() uint64 { return 1 << uint(max(sc.parens, 0)) }

func (c *cursor) takeTemporary() bool {
	_ = c.take("global") || c.take("local")
	return c.take("temp") || c.take("temporary")
}
