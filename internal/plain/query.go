package plain

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// position is what the tokens before a name show it to be.
type position uint8

const (
	anywhere   position = iota // it may be a relation, a type or a column
	operand                    // a column, a call, or the type of a literal
	inList                     // a relation or an operand, in a FROM clause
	inFrom                     // a relation or a call
	afterCast                  // a type
	afterAs                    // a new name
	afterValue                 // a field of the value before the dot
)

// bracket is the state of one level of brackets.
type bracket struct {
	query bool // it has a command whose FROM names relations
	from  bool // it is in a FROM clause, or one like it
	cast  bool // its AS is followed by a type
	parts bool // its FROM may be followed by an expression
	masks bool // it has the arguments of NULLIF or COALESCE
}

// reader passes over a query or expression once. It does not parse: it tells each name's position from its neighbours.
type reader struct {
	*scanner
	c        cursor
	ddl      use // if it is not zero, every name has these uses
	brackets []bracket
	at       position
	previous string // the last token, if it was a bare word or punctuation; "=" for any of the equalities
	row      bool   // the last tokens were a parameter that is a row, perhaps in brackets

	writing    use // what is done with the next name
	targets    []catalog.Key
	alsoDone   use   // with all targets
	callsFrom  bool  // a function stands for a table, so its alias may be no row
	lookupsAt  []int // see noteLookups
	keyed      bool  // the last name is at one of those
	equated    bool  // the last name follows one of the equalities
	leadsMask  bool  // the last name comes first in a bracket that masks
	holeFields bool  // a field's name is a hole
}

// Limits on brackets: past the first a text is not proved, and past the second its calls' arguments are not read.
const (
	maxBrackets         = 1000
	maxArgumentBrackets = 16
)

func (s *scanner) query(c cursor) { s.read(&reader{c: c, brackets: []bracket{{}}}) }
func (s *scanner) expression(c cursor) {
	s.read(&reader{c: c, brackets: []bracket{{query: true}}, at: operand})
}

// wide scans DDL, in which any name may stand for anything.
func (s *scanner) wide(c cursor, u use) { s.read(&reader{c: c, brackets: []bracket{{}}, ddl: u}) }

func (s *scanner) read(r *reader) {
	if r.scanner, s.Kinds = s, s.Kinds|queries; s.detail != nil {
		s.noteWords(r.c)
		r.lookupsAt = s.noteLookups(r.c)
	}
	for !r.c.done() {
		word := r.c.word()
		switch r.implies(word); {
		case r.at != afterValue && sqltext.IsReserved(word):
			r.c.advance()
			r.reserved(word)
			r.previous, r.row = word, false
		case r.c.atName():
			r.name(word)
		default:
			r.other()
		}
	}
	for _, key := range r.targets {
		s.refer(key, r.alsoDone)
	}
	if s.scalarFields = s.scalarFields || r.callsFrom; r.holeFields && r.callsFrom {
		s.refuse("splices in a name that may be a function's", Unseen)
	}
}

func (r *reader) level() *bracket { return &r.brackets[len(r.brackets)-1] }

// other passes a token that is no word.
func (r *reader) other() {
	c, at, text, row := &r.c, anywhere, "", false
	switch c.tok.Kind {
	case sqltext.String:
		if r.kept && freezesTime(c) {
			r.Kinds |= Plans
		}
		const patternSigns = `^%*\|?`
		r.styled = r.styled || r.origin == fromBody && !bytes.ContainsAny(c.text(), patternSigns) && (mayBeLocalTime(c) || freezesTime(c))
	case sqltext.Number:
		if r.origin != fromTemplate && hasHole(string(c.text())) {
			r.unreadable()
		}
	case sqltext.Param:
		r.noteField(*c.next(), string(c.text()))
		n, _ := strconv.Atoi(string(c.text()[1:]))
		row = n >= 1 && n <= len(r.rows) && r.rows[n-1] && (r.previous == "(" || c.next().is("."))
	case sqltext.Operator:
		at = operand
		r.operator(string(c.text()))
		r.implies(string(c.text()))
		if c.is(equalities...) {
			text = "="
		}
	case sqltext.Punct:
		text = string(c.text())
		at, row = r.punctuation(text), r.row && (text == ")" && r.previous != ")" || text == ".")
	}
	if text != "(" || r.previous != "only" {
		r.writing = 0
	} else {
		at = r.at
	}
	r.at, r.previous, r.row = at, text, row
	c.advance()
}

func (r *reader) punctuation(text string) position {
	switch text {
	case "(", "[":
		if len(r.brackets) == maxBrackets {
			r.tooLarge()
			r.Kinds, r.c.limit = r.Kinds|Unlistable, r.c.tok.End // the rest is not read
			return anywhere
		}
		cast := r.previous == "cast" || r.previous == "treat" || r.previous == "xmlserialize"
		parts := slices.Contains([]string{"extract", "overlay", "substring", "trim"}, r.previous)
		r.brackets = append(r.brackets, bracket{from: r.level().from, cast: cast, parts: parts, masks: r.previous == "nullif" || r.previous == "coalesce"})
		fallthrough
	case ",":
		if r.level().from {
			return inList
		}
		return operand
	case ")", "]":
		r.brackets = r.brackets[:max(len(r.brackets)-1, 1)]
	case "::":
		return afterCast
	case ".":
		return afterValue
	case ":=", "..":
		return operand
	}
	return anywhere
}

// reserved follows a reserved word, which the cursor has passed.
func (r *reader) reserved(word string) {
	level, at, writing := r.level(), anywhere, use(0)
	switch word {
	case "select":
		if level.query, level.from, at = true, false, operand; r.previous == "do" {
			r.Kinds |= SkipsWithin
		}
	case "where", "having":
		level.from, at = false, operand
	case "order", "group":
		if r.c.take("by") {
			level.from, at = false, operand
		}
	case "and", "or", "not", "when", "then", "else", "case", "on", "limit", "offset", "distinct":
		at = operand
	case "from":
		if level.from, at = true, inList; level.query && !level.parts && r.previous != "distinct" {
			at = inFrom
		}
		if r.previous == "delete" {
			writing = remove
		}
	case "using":
		level.from, at = true, inList
	case "table", "lateral":
		at = inFrom
	case "only":
		at, writing = r.at, r.writing
	case "into":
		at, writing = inFrom, r.into()
	case "as":
		if at = afterAs; level.cast {
			at = afterCast
		}
	case "collate":
		r.collates = r.collates || !isBuiltinCollation(r.c)
	case "default":
		r.alsoDone |= fill
	case "do":
		if r.c.is("update") {
			r.alsoDone |= update
		} else if r.c.take("nothing") {
			r.skips()
		}
	case "current_user", "current_role", "session_user", "user", "current_date", "current_time", "current_timestamp", "localtime", "localtimestamp":
		r.Kinds |= varies
	}
	r.at, r.writing = at, writing
}

func (r *reader) skips() {
	if r.untagged || len(r.brackets) > 1 {
		r.Kinds |= SkipsWithin
	} else {
		r.Kinds |= Skips
	}
}

// into returns what is done with the name behind INTO. PL/pgSQL's own INTO has been cut out by now.
func (r *reader) into() use {
	switch command := !r.level().query; { // or else the word is a column of a SELECT
	case command && r.previous == "insert":
		return insert | fill
	case command && r.previous == "merge":
		return insert | fill | update | remove
	}
	r.Kinds, r.Unlogged = r.Kinds|Temporary|Writes, r.Unlogged || r.c.is("unlogged")
	if r.c.is("temp", "temporary", "local", "global", "pg_temp") {
		r.Kinds |= Keeps
		name := r.c
		for name.takeAny("temp", "temporary", "local", "global", "table") {
		}
		r.makes(name)
	} else {
		r.Kinds |= Definitions
	}
	r.event("select", "into")
	return insert | fill | update | remove
}

// name passes a name with all its parts.
func (r *reader) name(word string) {
	at, writing, previous := r.at, r.writing, r.previous
	r.keyed, r.equated = slices.Contains(r.lookupsAt, r.c.tok.Start), previous == "="
	r.leadsMask = previous == "(" && r.level().masks
	parts := r.c.takeName()
	if len(parts) > 1 || at == afterValue {
		word = ""
	}
	r.noteField(r.c, parts...)
	hole := r.origin == fromTemplate && hasHole(parts[len(parts)-1])
	if hole && !r.allowsHole(at, len(parts)) {
		r.refuse("splices in a name that may be a keyword's or a function's", Unseen)
		hole, parts = false, []string{"?"}
	}
	if hole && at == operand && !strings.Contains(parts[0], identHole) { // it may be DEFAULT
		r.alsoDone |= fill
	}
	r.at, r.writing, r.previous, r.row = anywhere, 0, word, false
	switch {
	case writing != 0 && previous == "into":
		r.target(parts, writing)
		return
	case writing != 0:
		r.target(parts, writing)
	case word == "insert" && r.c.is("into"), word == "merge" && r.c.is("into"):
		return
	}
	if r.keyword(word, previous, writing); at == afterAs && r.ddl == 0 {
		return
	}
	r.resolve(parts, at, hole, previous == "set" && r.c.is("="), writing != 0)
}

// noteField notes a field of a record whose type may change, since a plan holds the first that it meets.
func (r *reader) noteField(after cursor, parts ...string) {
	if after.take(")"); !after.is(".", "[") || after.next().is("*") {
		parts = parts[:len(parts)-1]
	}
	if r.kept && slices.ContainsFunc(parts, r.vars.mayChangeType) {
		r.Kinds |= Plans
	}
}

// keyword follows a word that is not reserved, and so may be a name as well.
func (r *reader) keyword(word, previous string, writing use) {
	switch word {
	case "update":
		if r.Kinds |= Writes; writing == 0 && previous != "do" {
			r.writing, r.at, r.level().query = update, inFrom, true
		}
	case "delete":
		r.level().query = true
	case "insert":
		if previous == "then" {
			r.skips()
		}
	case "portion": // what is left of a period is inserted
		r.alsoDone, r.level().parts = r.alsoDone|insert|fill, true
	case "join":
		r.level().from, r.at = true, inFrom
	case "current_schema", "system_user":
		r.Kinds |= varies
	}
}

func (r *reader) target(parts []string, u use) {
	r.Kinds |= Writes // even if no proof sees the table
	r.use(parts, read|u)
	key := keyOf(parts)
	if len(r.targets) < maxRefs {
		include(&r.targets, key)
	}
	if key.Form == catalog.Like && u.has(update) && fitsSettings(key) && r.maySetSettings() {
		r.Kinds |= AnySetting | Relaxes | Lowers | Applies
	}
}

// maySetSettings reports whether the rest of an UPDATE may assign to pg_settings.setting.
func (r *reader) maySetSettings() bool {
	for c := r.c; !c.done(); c.advance() {
		if name, _ := c.lexer.Ident(c.tok); name == "setting" || hasHole(name) && c.next().is("=", ",", ")") {
			return true
		}
	}
	return false
}

// resolve refers to all that a name may stand for. The cursor has passed it.
func (r *reader) resolve(parts []string, at position, hole, assigned, written bool) {
	if at == afterValue {
		r.scalarFields = true
		r.fields(parts, hole)
		return
	}
	u := r.ddl
	switch {
	case at == afterCast:
		u |= typed
	case at == inFrom:
		u |= read
	case at == operand && (hole || r.origin != fromTemplate), assigned:
		if r.c.tok.Kind == sqltext.String || r.c.tok.Kind == sqltext.Param {
			u |= typed
		}
	default:
		u |= read | typed
	}
	if r.c.is("(") && !hole {
		u = u&^invoke | coerce
		r.callsFrom = r.callsFrom || r.level().from && (r.ddl == 0 || r.level().query) || at == inFrom
		args := r.arguments(parts[len(parts)-1])
		if parts[len(parts)-1] == "pg_backend_pid" && r.isCompared() {
			args = []argument{{name: comparedName, value: unknown}}
		} else if parts[len(parts)-1] == "current_setting" && len(args) > 0 && r.isMasked() {
			args[0].masked = true
		}
		r.call(keyOf(parts), args)
	} else if u.has(read) && (at == inFrom || at == inList) {
		u |= placed
	}
	if u.has(read) && r.keyed {
		u |= lookUp
	} else if u.has(read) && !written {
		u |= consult
	}
	if u != 0 {
		r.use(parts, u)
	}
	if at != inFrom && at != afterCast && !r.c.is("(") {
		r.holeFields = r.holeFields || hole && len(parts) > 1
		r.fields(parts[1:], hole)
	}
}

// fields refers to the functions and casts that may be written as fields.
func (r *reader) fields(parts []string, hole bool) {
	for i, part := range parts {
		switch {
		case hole && i == len(parts)-1:
			r.refer(catalog.Key{Form: catalog.Fields}, field)
		case !hasHole(part):
			r.use(parts[i:i+1], field|coerce)
		default:
			r.unreadable()
		}
	}
}

// allowsHole reports whether a name that is not known, which the cursor has passed, can only be a relation, type or column.
func (r *reader) allowsHole(at position, parts int) bool {
	c := &r.c
	switch {
	case at == afterValue:
		return r.row && parts == 1
	case c.is("("):
		return r.previous == "into" || at == afterAs && r.ddl == 0 || r.ddl != 0 && len(r.brackets) == 1 &&
			slices.Contains([]string{"table", "exists", "on", "of", "only", "references", "view"}, r.previous)
	case r.previous == "(" && c.atName() && !c.is("is", "in", "and", "or", "like", "ilike", "not", "as", "asc", "desc"):
		return r.ddl != 0 && len(r.brackets) == 2
	case at != anywhere, r.ddl != 0:
		return true
	}
	return r.previous == "set" && c.is("=") || r.previous == "returning" || r.previous == "constraint"
}

// arguments reads those of the call whose bracket is at the cursor.
func (r *reader) arguments(function string) []argument {
	if len(r.brackets) > maxArgumentBrackets || len(r.calls) == maxCalls || !r.mayReread() {
		return nil
	}
	c := r.c
	inside, closed := c.takeBrackets("(", ")")
	parts, ok := inside.split(",")
	if !closed || !ok || len(parts) > maxArguments {
		return nil
	}
	args := make([]argument, len(parts))
	for i, c := range parts {
		if c.atName() && c.next().is("=>", ":=") {
			args[i].name = c.takeName()[0]
			c.advance()
		}
		if r.origin == fromClient {
			args[i].input = inputAt(c)
		} else {
			args[i].moves = c.hasVariable()
		}
		switch {
		case args[i].input.kind != noInput:
		case r.origin != fromClient, c.span() < maxComputedName && (function == "set_config" && i == 0 || c.is("null", "true", "false")):
			args[i].value = r.evaluate(c)
		case c.tok.Kind == sqltext.Number && c.next().done():
			args[i].value = number
		default:
			args[i].value = unknown
		}
	}
	return args
}

// mayReread reports whether there is time to read the brackets at the cursor again.
func (r *reader) mayReread() bool {
	for c, depth := r.c, 0; !c.done() && r.reread < maxReread; c.advance() {
		if r.reread++; c.is("(") {
			depth++
		} else if c.is(")") {
			depth--
		}
		if depth == 0 {
			return true
		}
	}
	return false
}

const (
	maxReread       = 200_000 // tokens of one text
	maxArguments    = 100     // as the server allows
	maxComputedName = 256     // bytes of an expression in a client's text that is evaluated
)

// freezesTime reports whether the string at c may be a time such as 'now', whose value a plan would keep.
func freezesTime(c *cursor) bool {
	const longestTime = 64
	text := c.text()
	if len(text) > longestTime && !slices.ContainsFunc(text[:4], func(b byte) bool { return b == '{' || b == '(' || b == '[' }) {
		return false
	}
	if len(text) <= longestTime && bytes.ContainsAny(text, "\\\n\r&") { // it may be spelt with escapes, or in pieces
		text, _ = c.lexer.AppendString(nil, c.tok)
	}
	return sqltext.HasClockWord(text)
}
