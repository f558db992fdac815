// Package sqltext reads SQL text: a lexer for all of PostgreSQL's lexical syntax, Lift, which turns the
// literals of a single-row INSERT into parameters, and ParseInsert, a strict grammar for what Lift writes.
//
// PostgreSQL's own parser is not used because it needs cgo, costs tens of microseconds a statement and
// can overflow its stack on client input. It is the oracle of this package's fuzz tests instead.
package sqltext

import "bytes"

// Dialect holds the session settings that change how text is read.
type Dialect struct {
	StandardStrings bool  // standard_conforming_strings
	UTF8            bool  // client_encoding and server_encoding are both UTF8
	Pairs           Pairs // of client_encoding
}

// DialectOf returns the dialect of a session, given the parameters that its server reports.
func DialectOf(param func(name string) string) Dialect {
	return Dialect{
		StandardStrings: param("standard_conforming_strings") == "on",
		UTF8:            param("client_encoding") == "UTF8" && param("server_encoding") == "UTF8",
		Pairs:           pairsOf(param("client_encoding")),
	}
}

// Kind classifies a token.
type Kind uint8

// The kinds of token. White space and comments are skipped.
const (
	EOF         Kind = iota
	Invalid          // the server would refuse the text here, or may read it otherwise; the token runs to the end of the input
	Word             // keyword or unquoted identifier
	QuotedIdent      // "a", U&"a"
	String           // 'a', E'a', N'a', U&'a', $x$a$x$, with any continuation lines and UESCAPE clause
	BitString        // B'01', X'ff'
	Number           // 1, 1.5, 1e3, 0xff, 1_000
	Param            // $1
	Operator         // + <= || and so on
	Punct            // , ( ) [ ] . ; : :: := ..
)

// Token is a span of the lexer's input.
type Token struct {
	Kind       Kind
	Start, End int
}

// maxName is the length in bytes to which the server cuts identifiers.
const maxName = 63

// Lexer splits SQL into tokens without allocating. Copy it to look ahead.
type Lexer struct {
	sql      []byte // in which no part of a character looks like ASCII
	unmasked []byte // the input, if that differs
	pos      int
	dialect  Dialect
	recent   bool  // met a vertical tab, which servers read differently
	needs    Needs // of the numbers that it has met
}

// NewLexer returns a lexer that borrows sql.
func NewLexer(sql []byte, d Dialect) Lexer {
	if masked := d.Pairs.mask(sql); masked != nil {
		return Lexer{sql: masked, unmasked: sql, dialect: d}
	}
	return Lexer{sql: sql, dialect: d}
}

// Character classes.
const (
	classSpace = 1 << iota
	classLetter
	classDigit
	classDollar
	classOperator
	classPunct
)

var classes = func() (table [256]uint8) {
	for class, members := range map[uint8]string{
		classSpace:    " \t\n\r\f\v",
		classLetter:   "_abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ",
		classDigit:    "0123456789",
		classDollar:   "$",
		classOperator: "~!@#^&|`?+-*/%<>=",
		classPunct:    ",()[].;:",
	} {
		for _, c := range []byte(members) {
			table[c] = class
		}
	}
	for c := 0x80; c <= 0xff; c++ {
		table[c] = classLetter
	}
	return table
}()

// Next returns the next token. After EOF or Invalid it returns EOF.
func (l *Lexer) Next() Token {
	start, closed := l.skipSpace(l.pos)
	kind, end := Invalid, 0
	if closed {
		kind, end = l.scan(start)
	}
	if kind == Invalid {
		end = len(l.sql)
	}
	l.pos = end
	return Token{kind, start, end}
}

// at returns the byte at i, or zero past the end.
func (l *Lexer) at(i int) byte {
	if i < len(l.sql) {
		return l.sql[i]
	}
	return 0
}

// skip returns the end of the run of bytes from i that are in the given classes.
func (l *Lexer) skip(i int, class uint8) int {
	sql := l.sql
	for i < len(sql) && classes[sql[i]]&class != 0 {
		i++
	}
	return i
}

// skipSpace passes white space and comments. It stops at, and reports false for, a comment with no end.
func (l *Lexer) skipSpace(i int) (int, bool) {
	for {
		switch c := l.at(i); {
		case classes[c] == classSpace:
			l.recent = l.recent || c == '\v'
			i++
		case c == '-' && l.at(i+1) == '-':
			i = l.lineEnd(i)
		case c == '/' && l.at(i+1) == '*':
			end, closed := l.commentEnd(i)
			if !closed {
				return i, false
			}
			i = end
		default:
			return i, true
		}
	}
}

func (l *Lexer) lineEnd(i int) int {
	if n := bytes.IndexAny(l.sql[i:], "\n\r"); n >= 0 {
		return i + n
	}
	return len(l.sql)
}

// commentEnd finds the end of the block comment at i. Block comments nest.
func (l *Lexer) commentEnd(i int) (int, bool) {
	for depth := 0; i+1 < len(l.sql); {
		switch string(l.sql[i : i+2]) {
		case "/*":
			depth++
			i += 2
		case "*/":
			i += 2
			depth--
			if depth == 0 {
				return i, true
			}
		default:
			i++
		}
	}
	return 0, false
}

// scan returns the kind and the end of the token that starts at i.
func (l *Lexer) scan(i int) (Kind, int) {
	if i == len(l.sql) {
		return EOF, i
	}
	c := l.sql[i]
	switch classes[c] {
	case classLetter:
		return l.scanWord(i)
	case classPunct:
		return l.scanPunct(i)
	case classDigit:
		return l.scanNumber(i)
	case classDollar:
		return l.scanDollar(i)
	case classOperator:
		return l.scanOperator(i)
	}
	switch c {
	case '\'':
		return l.scanString(i, l.plainStyle())
	case '"':
		return l.scanQuotedIdent(i)
	}
	return Invalid, i
}

// scanWord scans a word, or a quoted token that starts with a letter.
func (l *Lexer) scanWord(i int) (Kind, int) {
	switch first, second := lower(l.sql[i]), l.at(i+1); {
	case second == '\'' && first == 'e':
		return l.scanString(i+1, escapedStyle)
	case second == '\'' && first == 'n':
		return l.scanString(i+1, l.plainStyle())
	case second == '\'' && (first == 'b' || first == 'x'):
		return l.scanString(i+1, bitStyle)
	case second == '&' && first == 'u' && (l.at(i+2) == '\'' || l.at(i+2) == '"'):
		kind, _, end, _ := l.scanUnicode(i + 2)
		return kind, end
	}
	return Word, l.skip(i+1, classLetter|classDigit|classDollar)
}

func (l *Lexer) scanPunct(i int) (Kind, int) {
	switch c, next := l.sql[i], l.at(i+1); {
	case c == '.' && classes[next] == classDigit:
		return l.scanNumber(i)
	case c == '.' && next == '.', c == ':' && (next == ':' || next == '='):
		return Punct, i + 2
	}
	return Punct, i + 1
}

func (l *Lexer) scanOperator(start int) (Kind, int) {
	end := start + 1
	for classes[l.at(end)] == classOperator && !l.commentAt(end) {
		end++
		if end-start > 4*maxName {
			return Invalid, end // refused, so that a long run of signs is not scanned again for each sign
		}
	}
	// Only an operator that SQL itself could not spell may end in a sign; "<-" is two operators.
	if !bytes.ContainsAny(l.sql[start:end], "~!@#^&|`?%") {
		for end-start > 1 && (l.sql[end-1] == '+' || l.sql[end-1] == '-') {
			end--
		}
	}
	if end-start > maxName {
		return Invalid, end
	}
	return Operator, end
}

func (l *Lexer) commentAt(i int) bool {
	c, next := l.at(i), l.at(i+1)
	return c == '-' && next == '-' || c == '/' && next == '*'
}

func (l *Lexer) scanNumber(i int) (Kind, int) {
	if base := radix(l.at(i + 1)); l.sql[i] == '0' && base != 0 {
		l.needs |= NewNumbers
		end := l.skipDigits(i+2, base)
		if end == i+2 {
			return Invalid, end
		}
		return l.endNumber(Number, end)
	}
	i = l.skipDigits(i, 10)
	if l.at(i) == '.' && l.at(i+1) != '.' {
		i++
		if classes[l.at(i)] == classDigit {
			i = l.skipDigits(i, 10)
		}
	}
	if lower(l.at(i)) == 'e' {
		digits := i + 1
		if c := l.at(digits); c == '+' || c == '-' {
			digits++
		}
		if classes[l.at(digits)] == classDigit {
			i = l.skipDigits(digits, 10)
		}
	}
	return l.endNumber(Number, i)
}

// endNumber refuses a letter straight after a number, as servers since version 15 do.
func (l *Lexer) endNumber(kind Kind, end int) (Kind, int) {
	if classes[l.at(end)] == classLetter {
		return Invalid, end
	}
	return kind, end
}

// skipDigits passes digits of the given base, each of which may follow one underscore.
func (l *Lexer) skipDigits(i, base int) int {
	for {
		switch c := l.at(i); {
		case digitValue(c) < base:
			i++
		case c == '_' && digitValue(l.at(i+1)) < base:
			l.needs |= NewNumbers
			i += 2
		default:
			return i
		}
	}
}

// radix returns the base that c selects after a leading zero, or 0.
func radix(c byte) int {
	switch lower(c) {
	case 'x':
		return 16
	case 'o':
		return 8
	case 'b':
		return 2
	}
	return 0
}

// digitValue returns the value of a hexadecimal digit, or 16 for any other byte.
func digitValue(c byte) int {
	c = lower(c)
	switch {
	case '0' <= c && c <= '9':
		return int(c - '0')
	case 'a' <= c && c <= 'f':
		return int(c-'a') + 10
	}
	return 16
}

func lower(c byte) byte {
	if 'A' <= c && c <= 'Z' {
		return c + ('a' - 'A')
	}
	return c
}
