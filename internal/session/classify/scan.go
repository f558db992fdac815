package classify

import (
	"pgcarpool/internal/pg/sqltext"
)

// maxDepth bounds how far SQL inside string literals is followed.
const maxDepth = 4

// Classify replaces s with the summary of sql. It reuses s's memory.
func (s *Summary) Classify(sql []byte, d sqltext.Dialect) {
	s.Reset()
	*s = Summary{
		Footprint: s.Footprint, Commands: s.Commands[:0], target: s.target[:0],
		SettingParams: s.SettingParams[:0], SequenceCalls: s.SequenceCalls[:0],
	}
	sc := scanner{cursor: newCursor(sql, d), out: s, dialect: d, room: roomFor(sql)}
	sc.run()
}

// roomFor returns how many commands of a text are kept. They take no more memory than the text, or a little.
func roomFor(sql []byte) int { return 1024 + len(sql)/128 }

// Body returns the footprint of a function body in SQL or PL/pgSQL.
func Body(source []byte, d sqltext.Dialect) Footprint { return body(source, d, 1).Footprint }

func body(source []byte, d sqltext.Dialect, depth int) *Summary {
	var s Summary
	if depth > maxDepth {
		s.Effects = Opaque
		return &s
	}
	sc := scanner{cursor: newCursor(source, d), out: &s, dialect: d, depth: depth, room: roomFor(source)}
	sc.inBody = true
	sc.run()
	if sc.dynamic {
		sc.followStrings(source)
	}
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
	depth   int // 0 for a client's text, more inside a body
	room    int // for commands

	// Of the current statement.
	head       cursor
	form       form
	reads      reading
	relationAt int    // where a keyword has called for the name of a relation
	runAt      int    // where the operand of a body's EXECUTE begins
	nameStart  int    // where the current qualified name began
	qualified  bool   // the last token was a dot
	afterFrom  bool   // the current name stands for a table
	schema     []byte // the word before that dot, if there was one
	with       bool   // it starts with WITH, and no INSERT has been met yet
	parens     int
	selects    uint64 // by depth of parentheses: whether that level is a query,
	inFrom     uint64 // and whether it is in its FROM clause
	inert      bool   // it is DDL that runs none of the functions that it names
	atomicBody int    // depth of BEGIN ATOMIC and CASE, in which a semicolon ends nothing

	discarded bool // the values of sequences have been discarded
	dynamic   bool // a body runs SQL from a string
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
		sc.form, sc.inert, sc.with, sc.parens, sc.selects, sc.inFrom = utility, false, false, 0, 1, 0
		sc.head, sc.reads, sc.relationAt = sc.cursor, undecided, -1
		sc.out.target = sc.out.target[:0]
		commands := len(sc.out.Commands)
		head := sc.tok.Start
		sc.command()
		end := sc.statement()
		for i := commands; i < len(sc.out.Commands); i++ {
			sc.out.Commands[i].Head = head
		}
		if commands < len(sc.out.Commands) {
			sc.out.Commands[commands].End = end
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
			sc.literal()
		case sqltext.Param:
			sc.out.Params = true
		case sqltext.Operator:
			sc.refer(Call, nil, sc.lexer.Text(sc.tok))
			sc.implyOperators(sc.lexer.Text(sc.tok))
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
		if sc.qualified = sc.punct() == '.'; !sc.qualified {
			sc.schema = nil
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
		sc.nameStart, sc.schema = sc.tok.Start, nil
	}
	sc.qualified = false
	sc.advance()
	switch next := sc.punct(); {
	case keyword && isGrammar(name):
	case next == '.':
		sc.schema = sc.out.schema.hold(name)
	case next == '(':
		sc.refer(Call, sc.schema, name)
		sc.call(name)
	case sc.afterFrom:
		sc.refer(Read, sc.schema, name)
	case field:
		sc.refer(Use, sc.schema, name)
		sc.refer(Field, nil, name)
		sc.callAsField(name)
	default:
		sc.refer(Use, nil, name)
	}
	sc.afterFrom = sc.afterFrom && (sc.punct() == '.' || keyword && string(name) == "only")
	switch string(name) {
	case "pg_temp":
		sc.out.Effects |= Creates
	case "pg_prepared_statements":
		sc.out.Effects |= ListsPrepared
	case "as":
		sc.define()
		sc.compile()
	}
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

// into returns the footprint of the current statement. What DDL names may run later, but does not run now.
func (sc *scanner) into() *Footprint {
	if !sc.inert {
		return &sc.out.Footprint
	}
	if sc.out.Defines == nil {
		sc.out.Defines = new(Footprint)
	}
	return sc.out.Defines
}

func (sc *scanner) refer(kind Kind, schema, name []byte) {
	if !sc.dialect.UTF8 && (!sqltext.IsASCII(schema) || !sqltext.IsASCII(name)) { // the catalog is read in UTF-8
		sc.into().Effects |= Unknown
	} else if string(schema) != "pg_catalog" && string(schema) != "pg_temp" || kind == Call {
		sc.into().Refer(kind, schema, name)
	}
}

// keyword notes what a keyword means wherever it stands. The cursor is just past it.
func (sc *scanner) keyword(word []byte) (opensBlock bool) {
	sc.implyOperators(word)
	switch string(word) {
	case "as", "with", "recursive", "table", "copy":
		sc.relationAt = sc.tok.Start
	}
	switch string(word) {
	case "nothing":
		sc.into().Effects |= Skips
	case "insert", "merge":
		if ahead := sc.cursor; ahead.take("into") {
			sc.writes(ahead, Fill)
			sc.advance()
			if sc.relationAt = sc.tok.Start; sc.with && string(word) == "insert" {
				sc.add(Insert)
				sc.with = false
			}
		}
	case "update":
		sc.writes(sc.cursor, Change)
	case "delete":
		if ahead := sc.cursor; ahead.take("from") {
			sc.writes(ahead, Change)
		} else {
			sc.referToTarget(Change) // of a MERGE
		}
	case "default":
		sc.referToTarget(Fill)
	case "into":
		sc.selectInto()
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
	case "then":
		sc.mergeAction()
		return sc.depth > 0
	case "begin", "else", "loop":
		return sc.depth > 0
	}
	return false
}

// implyOperators refers to the operators for which a token stands.
func (sc *scanner) implyOperators(token []byte) {
	var names []string
	switch string(token) {
	case "nullif", "distinct", "case", "using", "natural":
		names = []string{"="}
	case "in":
		names = []string{"=", "<>"}
	case "!=":
		names = []string{"<>"}
	case "between":
		names = []string{"<", "<=", ">", ">="}
	case "like":
		names = []string{"~~", "!~~"}
	case "ilike":
		names = []string{"~~*", "!~~*"}
	case "similar":
		names = []string{"~", "!~"}
	}
	if sc.form == query || sc.form == invocation || sc.depth > 0 {
		for _, name := range names {
			sc.refer(Use, nil, []byte(name))
		}
	}
}

// mergeAction notes the INSERT of a MERGE, which skips the rows that are there. Only a client's own statement shows that in its tag.
func (sc *scanner) mergeAction() {
	if c := sc.cursor; c.take("insert") && !c.is("into") {
		if sc.into().Effects |= Merges; sc.depth > 0 || sc.parens > 0 || !sc.head.startsQuery() {
			sc.into().Effects |= Skips
		}
	}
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

// writes records that the relation named at c is written, and how.
func (sc *scanner) writes(c cursor, how Kind) {
	if c.take("only"); c.is("set") { // of an upsert or a MERGE
		sc.referToTarget(how)
		return
	}
	var schema, name []byte
	for more := true; more && c.atIdent(); more = c.take(".") {
		schema = sc.out.schema.hold(name)
		name = c.ident(&sc.out.name)
		c.advance()
	}
	if name == nil {
		return
	}
	if string(name) == "pg_settings" {
		sc.into().Effects |= AnySetting
	}
	sc.out.target = AppendKey(sc.out.target[:0], schema, name)
	sc.refer(Write, schema, name)
	sc.refer(how, schema, name)
}

func (sc *scanner) referToTarget(kind Kind) {
	if target := Key(sc.out.target); len(target) > 0 {
		sc.refer(kind, target.Schema(), target.Name())
	}
}

// selectInto handles an INTO that follows no INSERT. In a body it mostly names a variable.
func (sc *scanner) selectInto() {
	if ahead := sc.cursor; ahead.takeTemporary() {
		sc.out.Effects |= MayHold
	} else if sc.depth == 0 {
		sc.out.Effects |= ChangesSchema | Creates
	}
}

func (c *cursor) takeTemporary() bool {
	_ = c.take("global") || c.take("local")
	return c.take("temp") || c.take("temporary")
}
