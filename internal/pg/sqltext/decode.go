package sqltext

import (
	"bytes"
	"unicode/utf16"
	"unicode/utf8"
)

// Text returns the token as it was written.
func (l *Lexer) Text(t Token) []byte { return l.written(t.Start, t.End) }

// Is reports whether t is the given keyword (in lower case), operator or punctuation.
func (l *Lexer) Is(t Token, text string) bool {
	if t.End-t.Start != len(text) || t.Kind != Word && t.Kind != Punct && t.Kind != Operator {
		return false
	}
	for i, c := range l.Text(t) {
		if lower(c) != text[i] {
			return false
		}
	}
	return true
}

// Accept moves t, the lexer's latest token, past the given ones if all of them come next, and returns where the last ends.
func (l *Lexer) Accept(t *Token, texts ...string) (end int, ok bool) {
	if !l.Is(*t, texts[0]) {
		return 0, false
	}
	ahead, next := *l, *t
	for _, text := range texts {
		if !ahead.Is(next, text) {
			return 0, false
		}
		end = next.End
		next = ahead.Next()
	}
	*l, *t = ahead, next
	return end, true
}

// Ident returns the name that a Word or QuotedIdent stands for: folded, unquoted and cut to 63 bytes as a
// UTF-8 server cuts it. It reports false for any other token, and for escapes that AppendString would refuse.
func (l *Lexer) Ident(t Token) (string, bool) {
	var buf [maxName + 1]byte
	name, ok := l.AppendIdent(buf[:0], t)
	if len(name) > maxName {
		end := maxName
		for l.dialect.UTF8 && end > 0 && !utf8.RuneStart(name[end]) {
			end--
		}
		name = name[:end]
	}
	return string(name), ok
}

// AppendIdent is Ident without the allocation, and does not cut the name.
func (l *Lexer) AppendIdent(dst []byte, t Token) ([]byte, bool) {
	switch {
	case t.Kind == Word:
		return l.appendWord(dst, t), true
	case t.Kind != QuotedIdent:
		return dst, false
	case l.sql[t.Start] == '"':
		return appendUndoubled(dst, l.written(t.Start+1, t.End-1), '"'), true
	}
	return l.appendUnicode(dst, t)
}

// StringValue is AppendString for a caller that wants a string.
func (l *Lexer) StringValue(t Token) (string, bool) {
	value, ok := l.AppendString(nil, t)
	return string(value), ok
}

// AppendString appends the value of a String, or the digits of a BitString. It reports false for any other
// token, for an escape that the server would refuse, and, unless the dialect is UTF8, for an escape beyond
// ASCII, whose meaning depends on the server's encoding, and for a character that hides the escape's byte.
func (l *Lexer) AppendString(dst []byte, t Token) ([]byte, bool) {
	if t.Kind != String && t.Kind != BitString {
		return dst, false
	}
	switch lower(l.sql[t.Start]) {
	case '$':
		tag := len(l.dollarTag(t.Start))
		return append(dst, l.written(t.Start+tag, t.End-tag)...), true
	case 'u':
		return l.appendUnicode(dst, t)
	case 'e':
		return l.appendParts(dst, t.Start+1, escapedStyle)
	case 'b', 'x':
		return l.appendParts(dst, t.Start+1, bitStyle)
	case 'n':
		return l.appendParts(dst, t.Start+1, l.plainStyle())
	}
	return l.appendParts(dst, t.Start, l.plainStyle())
}

// appendParts decodes the string whose first quote is at open, with its continuations.
func (l *Lexer) appendParts(dst []byte, open int, style quoteStyle) ([]byte, bool) {
	start := len(dst)
	for open >= 0 {
		var ok bool
		closing := l.closingQuote(open, style)
		part := l.written(open+1, closing)
		if style != escapedStyle {
			dst = appendUndoubled(dst, part, '\'')
		} else if l.hides(open, closing, '\\') {
			return dst, false
		} else if dst, ok = l.appendUnescaped(dst, part); !ok {
			return dst, false
		}
		open = l.continuation(closing + 1)
	}
	return dst, style != escapedStyle || !l.dialect.UTF8 || utf8.Valid(dst[start:])
}

func (l *Lexer) appendWord(dst []byte, t Token) []byte {
	dst = appendLower(dst, l.Text(t))
	for i := t.Start; l.unmasked != nil && i < t.End; i++ {
		if l.sql[i] >= utf8.RuneSelf {
			dst[len(dst)-t.End+i] = l.unmasked[i]
		}
	}
	return dst
}

func appendLower(dst, text []byte) []byte {
	dst = append(dst, text...)
	added := dst[len(dst)-len(text):]
	for i, c := range added {
		added[i] = lower(c)
	}
	return dst
}

// appendUndoubled appends text, in which every quote is doubled, with single quotes.
func appendUndoubled(dst, text []byte, quote byte) []byte {
	for {
		i := bytes.IndexByte(text, quote)
		if i < 0 {
			return append(dst, text...)
		}
		dst, text = append(dst, text[:i+1]...), text[i+2:]
	}
}

// appendUnescaped decodes the text between the quotes of an E string.
func (l *Lexer) appendUnescaped(dst, text []byte) ([]byte, bool) {
	for {
		i := bytes.IndexByte(text, '\\')
		if i < 0 {
			return appendUndoubled(dst, text, '\''), true
		}
		dst, text = appendUndoubled(dst, text[:i], '\''), text[i:]
		var ok bool
		if lower(text[1]) == 'u' {
			dst, text, ok = l.appendCodePoint(dst, text, backslashCodePoint)
		} else {
			dst, text, ok = l.appendEscapedByte(dst, text[1:])
		}
		if !ok {
			return dst, false
		}
	}
}

// appendEscapedByte decodes what follows a backslash, and returns the rest of text.
func (l *Lexer) appendEscapedByte(dst, text []byte) (out, rest []byte, ok bool) {
	value, n := leadingDigits(text, 8, 3)
	if text[0] == 'x' {
		if value, n = leadingDigits(text[1:], 16, 2); n > 0 {
			n++
		}
	}
	if n > 0 {
		c := byte(value) // the server, too, drops the ninth bit of an octal escape
		return append(dst, c), text[n:], c != 0 && (c < utf8.RuneSelf || l.dialect.UTF8)
	}
	c := text[0]
	if i := bytes.IndexByte([]byte("bfnrtv"), c); i >= 0 {
		l.recent = l.recent || c == 'v' // older servers read \v as the letter
		c = "\b\f\n\r\t\v"[i]
	}
	return append(dst, c), text[1:], true
}

// leadingDigits reads up to limit digits, and returns their value and count.
func leadingDigits(text []byte, base, limit int) (value int64, n int) {
	for ; n < limit && n < len(text) && digitValue(text[n]) < base; n++ {
		value = value*int64(base) + int64(digitValue(text[n]))
	}
	return value, n
}

// codePointSyntax describes a way to write a code point: escape, then short and four hexadecimal digits or
// long and longDigits of them.
type codePointSyntax struct {
	escape      byte
	short, long string
	longDigits  int
}

var backslashCodePoint = codePointSyntax{escape: '\\', short: "u", long: "U", longDigits: 8}

// read returns the code point that text starts with and the rest of text, or 0 if there is none.
func (s codePointSyntax) read(text []byte) (rune, []byte) {
	if len(text) == 0 || text[0] != s.escape {
		return 0, nil
	}
	digits, want := text[1:], 4
	if rest, long := bytes.CutPrefix(digits, []byte(s.long)); long {
		digits, want = rest, s.longDigits
	} else if rest, short := bytes.CutPrefix(digits, []byte(s.short)); short {
		digits = rest
	} else {
		return 0, nil
	}
	value, n := leadingDigits(digits, 16, want)
	if n < want || value > utf8.MaxRune {
		return 0, nil
	}
	return rune(value), digits[n:]
}

// appendCodePoint decodes the escape, or surrogate pair of escapes, that text starts with.
func (l *Lexer) appendCodePoint(dst, text []byte, syntax codePointSyntax) (out, rest []byte, ok bool) {
	r, text := syntax.read(text)
	if utf16.IsSurrogate(r) {
		var second rune
		second, text = syntax.read(text)
		r = utf16.DecodeRune(r, second)
		if r == utf8.RuneError {
			return dst, nil, false
		}
	}
	return utf8.AppendRune(dst, r), text, r != 0 && (r < utf8.RuneSelf || l.dialect.UTF8)
}

// appendUnicode decodes a U& string or identifier.
func (l *Lexer) appendUnicode(dst []byte, t Token) ([]byte, bool) {
	start, open := len(dst), t.Start+2
	_, quotedEnd, _, clause := l.scanUnicode(open)
	syntax := codePointSyntax{escape: '\\', long: "+", longDigits: 6}
	if clause.Kind == String {
		escape, ok := l.AppendString(dst, clause)
		if !ok || len(escape) != start+1 || !canEscape(escape[start]) {
			return dst, false
		}
		syntax.escape = escape[start]
	}
	if l.hides(open, quotedEnd, syntax.escape) {
		return dst, false
	}
	if t.Kind == QuotedIdent {
		dst = appendUndoubled(dst, l.written(open+1, quotedEnd-1), '"')
	} else {
		dst, _ = l.appendParts(dst, open, standardStyle)
	}
	// No escape is shorter than what it stands for, so the text can be decoded in place.
	text := dst[start:]
	dst = dst[:start]
	for len(text) > 0 {
		switch {
		case text[0] != syntax.escape:
			dst, text = append(dst, text[0]), text[1:]
		case len(text) > 1 && text[1] == syntax.escape:
			dst, text = append(dst, text[0]), text[2:]
		default:
			var ok bool
			if dst, text, ok = l.appendCodePoint(dst, text, syntax); !ok {
				return dst, false
			}
		}
	}
	return dst, true
}

// canEscape reports whether UESCAPE may name c.
func canEscape(c byte) bool {
	return c < utf8.RuneSelf && digitValue(c) == 16 && classes[c] != classSpace && c != '+' && c != '\'' && c != '"'
}
