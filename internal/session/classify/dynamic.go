package classify

import (
	"bytes"
	"iter"
	"regexp"
	"slices"
	"unicode/utf8"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/upstream/backend"
)

// execute handles EXECUTE: of a prepared statement in a client's text, of a string in a body.
func (sc *scanner) execute() {
	if sc.depth == 0 {
		if sc.form != definition || sc.out.Effects.Has(Creates) && !sc.is("function") && !sc.is("procedure") {
			sc.named(Execute, sc.cursor)
		}
		return
	}
	if sc.depth > 1 { // in a string, it is SQL's own EXECUTE
		sc.out.Effects |= ListsPrepared
	}
	if !sc.inert {
		sc.out.Effects |= Unknown // whatever is spliced in may do anything
		sc.dynamic = true
	}
	if c := sc.cursor; !sc.inert && sc.depth == 1 {
		_ = c.take("format", "(") || c.take("pg_catalog", ".", "format", "(")
		if sc.runAt = c.tok.Start; !commandStart.Match(c.text()) {
			sc.out.Effects |= Relays
		}
	}
}

// RunsData reports whether a command may have come from data, such as a table's, so that not even its verb is known.
func (e Effects) RunsData() bool { return e&(Relays|Spells) == Relays }

const verbPattern = `(?is)^(?:[\s(]|--[^\n]*\n|/\*.*?\*/)*(select|insert|update|delete|merge|with|values|table|call|do|copy|explain|` +
	`create|alter|drop|truncate|grant|revoke|comment|refresh|analyze|reindex|cluster|lock|notify|listen|unlisten|` +
	`set|reset|show|prepare|execute|deallocate|declare|fetch|close|discard)`

var (
	commandStart = regexp.MustCompile(verbPattern + `\b`) // for a text that is known to be run

	// spelt is for a text that may be data, where a verb by itself is more likely a key, such as the name of an event.
	spelt = regexp.MustCompile(verbPattern + `[\s(]`)
)

// text returns the value of the current token, if that is a literal.
func (c *cursor) text() (text []byte) {
	if c.tok.Kind == sqltext.String {
		text, _ = c.lexer.AppendString(nil, c.tok)
	}
	return text
}

// literal notes a body's literal that could reach an EXECUTE through a variable or an argument.
func (sc *scanner) literal() {
	if sc.depth == 1 && sc.tok.Start != sc.runAt && !sc.head.is("raise") && spelt.Match(sc.opening()) {
		sc.out.Effects |= Spells
	}
}

// opening returns the current literal, joined with the next by || or as concat_ws would if it is a blank.
func (sc *scanner) opening() []byte {
	c, text := sc.cursor, sc.text()
	switch c.advance(); {
	case c.take("||"):
		return append(text, c.text()...)
	case string(text) == " " && c.take(","):
		return append(c.text(), text...)
	}
	return text
}

// followStrings takes every literal in a body for SQL that the body may run.
func (sc *scanner) followStrings(source []byte) {
	for text := range literals(source, sc.dialect) {
		inner := body(text, sc.dialect, sc.depth+1)
		sc.out.Add(&inner.Footprint)
	}
}

func literals(sql []byte, d sqltext.Dialect) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for c := newCursor(sql, d); c.tok.Kind != sqltext.EOF; c.advance() {
			if text, ok := c.lexer.AppendString(nil, c.tok); ok && c.tok.Kind == sqltext.String && !yield(text) {
				return
			}
		}
	}
}

// Bounds on how much of a statement's values is examined.
const (
	maxValues     = 64
	maxValueBytes = 256 << 10
)

var (
	dottedName = regexp.MustCompile(`[A-Za-z_]\w*(\.[A-Za-z_]\w*)+`)
	objectName = regexp.MustCompile(`^(?:"?(\w+)"?\.)?"?([A-Za-z_]\w*)"?$`)
)

// AddValues widens f by a statement's literals and parameters, for code that is Dynamic. Each may be SQL, the name of
// a function, table or sequence, or a part of the name of a custom setting. It may also be mere data.
func (f *Footprint) AddValues(sql []byte, params [][]byte, d sqltext.Dialect) {
	values := slices.Clone(params[:min(len(params), maxValues)])
	for text := range literals(sql, d) {
		if values = append(values, text); len(values) > maxValues {
			break
		}
	}
	var joined []byte
	for _, value := range values {
		if len(joined)+len(value) > maxValueBytes || !utf8.Valid(value) || bytes.IndexByte(value, 0) >= 0 {
			continue
		}
		joined = append(joined, value...)
		if f.Guess(value); spelt.Match(value) {
			f.Effects |= Spells
		}
		if match := objectName.FindSubmatch(value); match != nil {
			for _, kind := range []Kind{Call, Write, Fill} {
				f.Refer(kind, match[1], match[2])
				f.Refer(kind, bytes.ToLower(match[1]), bytes.ToLower(match[2]))
			}
		} else {
			inner := body(value, d, 1)
			inner.Effects &^= Unknown &^ Listens // much data does not lex
			f.AddPossible(&inner.Footprint)
		}
	}
	f.Guess(joined)
	for kind, key := range f.Refs() {
		if kind == Call && EffectsOf(key.Name()).Has(Opaque) {
			f.Effects |= Mentions | Opaque.Possibly()
		}
	}
}

// Guess adds to Guesses the words of a text that could name a custom setting.
func (s *State) Guess(text []byte) { guess(&s.Guesses, text) }

func guess(list *[]string, text []byte) {
	for _, name := range dottedName.FindAll(text, maxSettings) {
		include(list, backend.FoldName(string(name)))
	}
}
