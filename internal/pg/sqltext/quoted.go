package sqltext

import "bytes"

// quoteStyle says what hides a closing quote.
type quoteStyle uint8

const (
	standardStyle quoteStyle = iota // a second quote
	escapedStyle                    // a second quote, or a backslash
	bitStyle                        // nothing
)

// plainStyle is the style of a string with no prefix.
func (l *Lexer) plainStyle() quoteStyle {
	if l.dialect.StandardStrings {
		return standardStyle
	}
	return escapedStyle
}

// scanString scans the string whose first quote is at open, with its continuations.
func (l *Lexer) scanString(open int, style quoteStyle) (Kind, int) {
	for {
		closing := l.closingQuote(open, style)
		if closing < 0 || style == escapedStyle && l.dialect.Pairs.mayGainBackslash(l.written(open, closing)) {
			return Invalid, open
		}
		open = l.continuation(closing + 1)
		if open >= 0 {
			continue
		}
		if style == bitStyle {
			return BitString, closing + 1
		}
		return String, closing + 1
	}
}

// closingQuote returns the position of the quote that matches the one at open, or -1.
func (l *Lexer) closingQuote(open int, style quoteStyle) int {
	quote := l.sql[open]
	for from := open + 1; ; {
		n := bytes.IndexByte(l.sql[from:], quote)
		if n < 0 {
			return -1
		}
		i := from + n
		switch {
		case style == escapedStyle && endsInEscape(l.sql[from:i]):
			from = i + 1
		case style != bitStyle && l.at(i+1) == quote:
			from = i + 2
		default:
			return i
		}
	}
}

// endsInEscape reports whether text ends in an odd number of backslashes.
func endsInEscape(text []byte) bool {
	return (len(text)-len(bytes.TrimRight(text, `\`)))%2 == 1
}

// continuation returns the quote at which a string that closed before i goes on, or -1.
// SQL joins two strings if only white space and line comments, with a line break, lie between them.
func (l *Lexer) continuation(i int) int {
	for broken := false; ; {
		switch c := l.at(i); {
		case c == '\'' && broken:
			return i
		case classes[c] == classSpace:
			broken = broken || c == '\n' || c == '\r'
			l.recent = l.recent || c == '\v'
			i++
		case c == '-' && l.at(i+1) == '-':
			i = l.lineEnd(i)
		default:
			return -1
		}
	}
}

func (l *Lexer) scanQuotedIdent(open int) (Kind, int) {
	closing := l.closingQuote(open, standardStyle)
	if closing <= open+1 {
		return Invalid, open
	}
	return QuotedIdent, closing + 1
}

// scanDollar scans a parameter or a dollar-quoted string.
func (l *Lexer) scanDollar(i int) (Kind, int) {
	if classes[l.at(i+1)] == classDigit {
		return l.endNumber(Param, l.skip(i+1, classDigit))
	}
	tag := l.dollarTag(i)
	if tag == nil || !l.dialect.UTF8 && !IsASCII(tag) { // a conversion may make two tags one
		return Invalid, i
	}
	n := bytes.Index(l.written(i+len(tag), len(l.sql)), tag)
	if n < 0 {
		return Invalid, i
	}
	return String, i + n + 2*len(tag)
}

// dollarTag returns the $tag$ at i, or nil.
func (l *Lexer) dollarTag(i int) []byte {
	end := l.skip(i+1, classLetter|classDigit)
	if l.at(end) != '$' {
		return nil
	}
	return l.written(i, end+1)
}

// scanUnicode scans the U& token whose first quote is at open. The quoted part ends at quotedEnd; after it
// may come a UESCAPE clause, whose string is returned as escape.
func (l *Lexer) scanUnicode(open int) (kind Kind, quotedEnd, end int, escape Token) {
	switch {
	case l.sql[open] == '"':
		kind, quotedEnd = l.scanQuotedIdent(open)
	case l.dialect.StandardStrings:
		kind, quotedEnd = l.scanString(open, standardStyle)
	default:
		kind = Invalid
	}
	if kind == Invalid {
		return Invalid, open, open, Token{}
	}
	word, _ := l.skipSpace(quotedEnd)
	wordEnd := l.skip(word, classLetter|classDigit|classDollar)
	if !l.Is(Token{Word, word, wordEnd}, "uescape") {
		return kind, quotedEnd, quotedEnd, Token{}
	}
	escape.Start, _ = l.skipSpace(wordEnd)
	if c := lower(l.at(escape.Start)); c == '\'' || c == '$' || c == 'e' {
		escape.Kind, escape.End = l.scan(escape.Start)
	}
	if escape.Kind != String {
		return Invalid, open, open, Token{}
	}
	return kind, quotedEnd, escape.End, escape
}
