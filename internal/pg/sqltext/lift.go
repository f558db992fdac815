package sqltext

import (
	"bytes"
	"slices"
	"strconv"
	"unicode/utf8"
)

const (
	maxParams = 65535     // the protocol's limit
	maxText   = 128 << 10 // room for the widest table, 1,600 columns, with long names
	maxDepth  = 64
	// keptValues bounds what one large row leaves allocated in an idle client's Lifted.
	keptValues = 16 << 10
)

// Lifted is a single-row write with its literals taken out, but for those of a conflict target. Its zero value is ready for Lift.
type Lifted struct {
	Text     []byte    // canonical SQL, in which Literals[i] is $(Params+i+1)
	Params   int       // the client's own highest $n
	Literals []Literal // they may borrow from the statement
	Call     bool      // it is an Invocation
	Needs    Needs     // of the statement as it was written

	values []byte // decoded literals
	places []place
	blanks bool

	spareText     []byte // for FillBlanks
	spareLiterals []Literal
}

type span struct{ start, end int }

func (s span) of(text []byte) []byte { return text[s.start:s.end] }

// Lift fills l from sql, so that statements that differ only in their literals, in spacing, comments
// or the case of words get the same Text. It returns ErrNotInsert or an *Unsupported otherwise. It allocates
// only while l's buffers grow, and the result lasts until the next call or until sql changes.
//
// Lift looks at tokens, not grammar. If ParseInsert accepts Text, then Text with Literals bound means what
// sql means, under four conditions that only the server can check:
//   - it accepts the spellings in Needs;
//   - it can infer the types of the literals that have none, as it cannot in to_json($1);
//   - no string is bound for an interval that a column or domain restricts to some fields;
//   - the values are accepted; if not, the client's own statement decides the error.
//
// Set prepared if sql came in a Parse message.
func (l *Lifted) Lift(sql []byte, d Dialect, prepared bool) error {
	start := newCursor(sql, d)
	if l.Call = start.atInvocation(); l.Call {
		if l.lift(start, sql, d, prepared) != nil { // most such statements only read
			return ErrNotInsert
		}
		return nil
	} else if !start.isAny("insert", "update", "delete") && (!start.is("with") || !start.hasInsert()) {
		return ErrNotInsert
	}
	return l.lift(start, sql, d, prepared)
}

func (l *Lifted) lift(start cursor, sql []byte, d Dialect, prepared bool) error {
	if d.UTF8 && !utf8.Valid(sql) || bytes.IndexByte(sql, 0) >= 0 {
		return errEncoding
	}
	if cap(l.values) > keptValues {
		l.values = nil
	}
	// Literals are numbered after the client's parameters, so a statement with both takes a second pass.
	err := l.run(start, 0, prepared)
	if err == nil && l.Params > 0 && len(l.Literals) > 0 {
		err = l.run(start, l.Params, prepared)
	}
	switch {
	case err != nil:
		return err
	case l.Params+len(l.Literals) > maxParams, l.Params > len(sql): // a short text must not make a large form
		return errParams
	case !d.UTF8 && !l.holdsAllNonASCII(sql):
		return errNonASCII
	}
	return nil
}

// hasInsert reports whether INSERT INTO comes anywhere after the cursor.
func (c *cursor) hasInsert() bool {
	for ahead := *c; ahead.tok.Kind != EOF; ahead.next() {
		if ahead.accept("insert", "into") {
			return true
		}
	}
	return false
}

func (l *Lifted) run(start cursor, params int, prepared bool) *Unsupported {
	l.Text, l.Params, l.Literals, l.places, l.blanks = l.Text[:0], params, l.Literals[:0], l.places[:0], false
	w := lifter{cursor: start, out: l, values: l.values[:0], prepared: prepared, tight: true}
	switch {
	case l.Call:
		w.invocation()
	case w.is("insert"):
		w.head()
		w.row(false)
	case w.is("with"):
		w.with()
		w.head()
		w.row(true)
	default:
		w.change()
	}
	w.tail()
	if w.lex.recent {
		w.fail(errRecentSyntax)
	}
	l.values, l.Needs = w.values, w.needs|w.lex.needs
	return w.err
}

// holdsAllNonASCII reports whether the literals hold every non-ASCII byte of sql. Elsewhere, unless both sides
// use UTF8, such a byte may be folded by the server's locale, or be an encoding error inside a comment.
func (l *Lifted) holdsAllNonASCII(sql []byte) bool {
	n := countNonASCII(sql)
	for _, lit := range l.Literals {
		n -= countNonASCII(lit.Value)
	}
	return n == 0
}

func countNonASCII(text []byte) (n int) {
	for _, c := range text {
		n += int(c >> 7)
	}
	return n
}

// lifter is one pass over a statement. After a failure its cursor stands on EOF, which ends every loop.
type lifter struct {
	cursor
	out      *Lifted
	values   []byte
	needs    Needs // of its strings
	prepared bool
	tight    bool // no space is due before the next token
	err      *Unsupported
}

func (w *lifter) fail(err *Unsupported) {
	if w.err == nil {
		w.err = err
	}
	w.skipToEnd()
}

// head copies everything up to the row.
func (w *lifter) head() {
	w.copy()
	w.expect("into")
	w.name()
	if w.is("as") {
		w.copy()
		w.name()
	}
	if w.isByte('(') {
		w.columnList()
	}
	for w.isAny("overriding", "system", "user", "value") {
		w.copy()
	}
}

func (w *lifter) columnList() {
	for w.openList(); ; w.copy() {
		if w.isAny("select", "with") {
			w.fail(errSelect)
		}
		w.name()
		if !w.isByte(',') {
			break
		}
	}
	w.expect(")")
}

func (w *lifter) row(hasWith bool) {
	switch {
	case w.isAny("with", "table", "("):
		w.fail(errSelect)
	case w.is("default"):
		w.copy()
		w.expect("values")
	case w.is("select"):
		w.copy()
		if w.rowValues(false); w.atLookup() {
			w.lookup()
		} else if hasWith {
			w.namedSources()
		}
		if !w.atEnd() && !w.isAny("on", "returning") {
			w.fail(errSelect)
		}
	default:
		w.expect("values")
		w.openList()
		w.rowValues(true)
		w.expect(")")
		if w.isByte(',') {
			w.fail(errManyRows)
		}
	}
}

// rowValues lifts a row. Where it cannot take DEFAULT, that word stays for the parser to refuse.
func (w *lifter) rowValues(takesDefault bool) {
	for more := true; more; more = w.copyAll(",") {
		if !w.is("default") {
			w.value()
			continue
		}
		w.space()
		start := len(w.out.Text)
		if w.copy(); takesDefault && w.atValueEnd() {
			w.out.places, w.out.blanks = append(w.out.places, place{span{start, len(w.out.Text)}, true, true}), true
		}
	}
}

func (w *lifter) atEnd() bool { return w.tok.Kind == EOF || w.isByte(';') }

// atValueEnd reports whether the token, outside any brackets, ends an expression.
func (w *lifter) atValueEnd() bool {
	return w.isByte(',') || w.isByte(')') || w.atEnd() ||
		w.tok.Kind == Word && w.isAny("on", "where", "returning", "from", "union", "except", "intersect")
}

// value lifts what is given to a column.
func (w *lifter) value() {
	plain := w.is("array") && w.array() || w.literal()
	for w.is("::") {
		w.cast()
	}
	if !w.atValueEnd() {
		w.expression(plain)
	} else if plain {
		p := &w.out.places[len(w.out.places)-1]
		w.out.blanks = w.out.blanks || p.end == len(w.out.Text) && w.out.Literals[len(w.out.Literals)-1].Value == nil
		p.end, p.whole = len(w.out.Text), true
	}
}

// expression lifts an expression or the rest of one, with any label. afterOperand says that a minus sign now would subtract.
func (w *lifter) expression(afterOperand bool) {
	first, distinct, param := len(w.out.Literals), false, false
	if afterOperand {
		first = max(0, first-1)
	}
	for depth := 0; w.tok.Kind != EOF && (depth > 0 || !w.atValueEnd()); {
		switch {
		case w.tok.Kind == Param, w.tok.Kind == QuotedIdent:
			afterOperand, param = true, param || w.tok.Kind == Param
			w.copy()
		case w.isByte('.'), w.is("as") && depth == 0:
			w.copy()
			w.copy() // a name, even if it is a keyword
			afterOperand = true
		case w.is("::"), w.is("as"):
			w.cast()
			afterOperand = true
		case w.is("is"):
			afterOperand = w.test()
			distinct = distinct || !afterOperand
		case w.copyAll("at", "time", "zone"):
			afterOperand = false
		case (!afterOperand || !w.isByte('-')) && w.literal(), w.fixedCall():
			afterOperand = true
		default:
			afterOperand = w.tok.Kind != Operator &&
				!w.isAny("(", "[", ",", "from", "case", "when", "then", "else", "and", "or", "not")
			if depth += w.nesting(); depth > maxDepth {
				w.fail(errTooDeep)
			}
			if w.copy(); depth < 0 {
				w.fail(errSyntax)
			}
		}
	}
	if distinct && param && slices.ContainsFunc(w.out.Literals[first:], func(lit Literal) bool { return lit.Value == nil }) {
		w.fail(errDistinctNull)
	}
}

// test copies IS and the words that belong to it, and reports whether they end the test.
func (w *lifter) test() bool {
	w.copy()
	w.copyAll("not")
	if w.copyAll("distinct", "from") {
		return false
	}
	w.copy()
	return true
}

// literal lifts a constant or a typed literal, if one comes next.
func (w *lifter) literal() bool {
	if lit, ok := w.constant(); ok {
		w.lift(lit)
		return true
	}
	if w.tok.Kind == String { // N'..'
		w.lift(Literal{Value: w.stringValue()})
		w.out.Text = append(w.out.Text, "::pg_catalog.bpchar"...)
		w.endTypedLiteral()
		return true
	}
	return w.tok.Kind == Word && w.typedLiteral()
}

// typedLiteral turns date '2020-01-01' into $n::date.
func (w *lifter) typedLiteral() bool {
	typ, ahead := w.cursor, w.cursor
	if !ahead.skipSimpleType() || ahead.tok.Kind != String || lower(ahead.text()[0]) == 'n' {
		return false
	}
	w.cursor = ahead
	w.lift(Literal{Value: w.stringValue()})
	w.castTo(typ, ahead.prevEnd)
	w.endTypedLiteral()
	return true
}

// endTypedLiteral passes a string that has been written as a cast, and refuses what would join the cast's type.
func (w *lifter) endTypedLiteral() {
	w.next()
	switch {
	case w.isIntervalField():
		w.fail(errInterval)
	case w.isAny(".", "[", "(", "array", "with", "without", "varying", "precision"):
		w.fail(errSyntax)
	}
}

// lift writes the parameter that stands for lit.
func (w *lifter) lift(lit Literal) {
	if w.prepared && HasClockWord(lit.Value) {
		w.fail(errClockWord)
	}
	w.out.Literals = append(w.out.Literals, lit)
	w.space()
	start := len(w.out.Text)
	w.param(w.out.Params + len(w.out.Literals))
	w.out.places = append(w.out.places, place{span: span{start, len(w.out.Text)}})
}

// cast copies "::" or AS and the type after it, with its modifiers.
func (w *lifter) cast() {
	w.copy()
	ahead := w.cursor
	switch t, ok := ahead.skipType(); {
	case !ok:
		w.fail(errSyntax)
	case t.fields:
		w.fail(errInterval)
	}
	w.copyUntil(ahead.prevEnd)
}

// castTo writes a cast to the type that runs from typ to end, and leaves the cursor where it was.
func (w *lifter) castTo(typ cursor, end int) {
	w.out.Text, w.tight = append(w.out.Text, "::"...), true
	resume := w.cursor
	w.cursor = typ
	w.copyUntil(end)
	if w.err == nil {
		w.cursor = resume
	}
}

// fixedCall copies the start of a call whose first argument must stay a literal.
func (w *lifter) fixedCall() bool {
	argument := String
	if w.isAny("current_timestamp", "current_time", "localtimestamp", "localtime") {
		argument = Number
	} else if !w.isAny("nextval", "current_setting") {
		return false
	}
	ahead := w.peek()
	if !ahead.accept("(") || ahead.tok.Kind != argument {
		return false
	}
	if after := ahead.peek(); !after.isAny(")", ",", "::") {
		return false
	}
	w.copyUntil(ahead.tok.Start)
	if w.tok.Kind == String {
		w.copyString() // a name, so it is no matter if it holds "now"
	} else {
		w.copy()
	}
	w.fixedArguments()
	return true
}

// fixedArguments copies the rest of a fixedCall: casts, and current_setting's truth value.
func (w *lifter) fixedArguments() {
	for w.is("::") {
		w.cast()
	}
	if w.isByte(',') {
		w.copy()
		if !w.literal() {
			w.fail(errSyntax)
		}
	}
	w.expect(")")
}

func (w *lifter) param(n int) {
	w.space()
	w.out.Text, w.tight = strconv.AppendInt(append(w.out.Text, '$'), int64(n), 10), false
}
