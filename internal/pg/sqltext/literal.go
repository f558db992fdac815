package sqltext

import (
	"bytes"
	"math"
	"slices"
	"strconv"
)

// OIDs of the types that literals have.
const (
	oidUnknown      = 0
	oidBool         = 16
	oidInt8         = 20
	oidInt4         = 23
	oidBit          = 1560
	oidNumeric      = 1700
	oidBoolArray    = 1000
	oidInt4Array    = 1007
	oidTextArray    = 1009
	oidInt8Array    = 1016
	oidNumericArray = 1231
)

// Literal is a value that Lift took out of a statement.
type Literal struct {
	Type  uint32 // OID; 0 is unknown, as for strings and NULL
	Value []byte // the type's text input form; nil is NULL
	// Default is not zero if it stands for DEFAULT, and so has no Value; see FillBlanks.
	Default int
}

// numberType returns the type that the server gives a decimal number.
func numberType(digits []byte, negative bool) uint32 {
	var size uint64
	for _, c := range digits {
		if classes[c] != classDigit || size > math.MaxInt64/10 {
			return oidNumeric
		}
		size = size*10 + uint64(c-'0')
	}
	if negative && size > 0 {
		size-- // the negative range is longer by one
	}
	switch {
	case size <= math.MaxInt32:
		return oidInt4
	case size <= math.MaxInt64:
		return oidInt8
	}
	return oidNumeric
}

// constant passes a string, number, truth value or NULL, if one comes next.
// The caller vouches that a minus sign here would be a prefix.
func (w *lifter) constant() (Literal, bool) {
	var lit Literal
	switch kind := w.tok.Kind; {
	case kind == String && lower(w.text()[0]) != 'n':
		lit.Value = w.stringValue()
	case kind == Number:
		lit = w.number(false)
	case kind == BitString:
		start := len(w.values)
		w.values, _ = w.lex.AppendString(append(w.values, lower(w.text()[0])), w.tok)
		lit = Literal{Type: oidBit, Value: w.valuesFrom(start)}
	case w.isByte('-'):
		return w.negative()
	case w.isAny("true", "false"):
		w.values = append(w.values, lower(w.text()[0]))
		lit = Literal{Type: oidBool, Value: w.valuesFrom(len(w.values) - 1)}
	case !w.is("null"):
		return lit, false
	}
	w.next()
	return lit, true
}

// negative passes a minus sign and a number if the server would fold them into one constant.
func (w *lifter) negative() (Literal, bool) {
	ahead, direct := w.peek(), true
	for ahead.acceptAny("(", "-") {
		direct = false
	}
	if after := ahead.peek(); ahead.tok.Kind != Number || after.is("::") {
		return Literal{}, false
	}
	if !direct {
		w.fail(errNegation) // folding decides the type: -(2147483648) is an int4
		return Literal{}, false
	}
	w.next()
	lit := w.number(true)
	w.next()
	return lit, true
}

func (w *lifter) number(negative bool) Literal {
	digits := w.decimal()
	typ := numberType(digits, negative)
	for typ != oidNumeric && len(digits) > 1 && digits[0] == '0' {
		digits = digits[1:]
	}
	if !negative || string(digits) == "0" {
		return Literal{Type: typ, Value: slices.Clip(digits)}
	}
	start := len(w.values)
	w.values = append(append(w.values, '-'), digits...)
	return Literal{Type: typ, Value: w.valuesFrom(start)}
}

// decimal returns the number under the cursor in base ten, without underscores.
func (w *lifter) decimal() []byte {
	text, start := w.text(), len(w.values)
	switch {
	case len(text) > 1 && radix(text[1]) != 0:
		n, base := uint64(0), uint64(radix(text[1]))
		for _, c := range text[2:] {
			if n > math.MaxUint64/base {
				w.fail(errWideNumber)
			} else if c != '_' {
				n = n*base + uint64(digitValue(c))
			}
		}
		w.values = strconv.AppendUint(w.values, n, 10)
	case bytes.IndexByte(text, '_') >= 0:
		for digits := range bytes.SplitSeq(text, []byte("_")) {
			w.values = append(w.values, digits...)
		}
	default:
		return text
	}
	return w.valuesFrom(start)
}

// stringValue decodes the string under the cursor. The result is never nil.
func (w *lifter) stringValue() []byte {
	text := w.text()
	first := lower(text[0])
	if first == 'e' && hasEscapedQuote(text) {
		w.needs |= QuoteEscapes
	} else if !w.lex.dialect.StandardStrings && (first == '\'' || first == 'n') && bytes.IndexByte(text, '\\') >= 0 {
		w.fail(errBackslash)
	}
	if w.err != nil {
		return text[:0]
	}
	if body := text[1 : len(text)-1 : len(text)-1]; first == '\'' && bytes.IndexByte(body, '\'') < 0 {
		return body
	}
	var ok bool
	start := len(w.values)
	if w.values, ok = w.lex.AppendString(w.values, w.tok); !ok {
		w.fail(errEscape)
	}
	return w.valuesFrom(start)
}

// hasEscapedQuote reports whether an E string holds \'.
func hasEscapedQuote(text []byte) bool {
	for {
		i := bytes.IndexByte(text, '\'')
		if i < 0 {
			return false
		}
		if endsInEscape(text[:i]) {
			return true
		}
		text = text[i+1:]
	}
}

// valuesFrom returns what has been appended to w.values since start. Later growth leaves it in place.
func (w *lifter) valuesFrom(start int) []byte {
	if start == len(w.values) {
		return []byte{}
	}
	return slices.Clip(w.values[start:])
}

// HasClockWord reports whether value, read as a date or time or as a container of them, could depend on
// the clock. Such a literal is evaluated when a statement is prepared; a parameter, each time it is bound.
func HasClockWord(value []byte) bool {
	// Following every word is slow, so that is done only around the three letters that end a clock word.
	var last uint32
	for i := 0; i < len(value); i++ {
		if isQuoting(value[i]) {
			continue
		}
		last = (last<<8 | uint32(value[i]|0x20)) & 0xffffff
		if last != 'n'<<16|'o'<<8|'w' && last != 'r'<<16|'o'<<8|'w' && last != 'd'<<16|'a'<<8|'y' {
			continue
		}
		start := i
		for start > 0 && mayJoinWord(value[start-1]) {
			start--
		}
		for i < len(value) && mayJoinWord(value[i]) {
			i++
		}
		if findClockWord(value[start:i], false) || findClockWord(value[start:i], true) {
			return true
		}
		last = 0
	}
	return false
}

// isQuoting reports whether arrays, ranges and records drop c, so that there it does not end a word.
func isQuoting(c byte) bool { return c == '"' || c == '\\' }

func mayJoinWord(c byte) bool { return 'a' <= lower(c) && lower(c) <= 'z' || isQuoting(c) }

func findClockWord(value []byte, dropQuoting bool) bool {
	var word [len("yesterday") + 1]byte
	n := 0
	for _, c := range value {
		c = lower(c)
		switch {
		case 'a' <= c && c <= 'z':
			if n < len(word) {
				word[n] = c
				n++
			}
		case dropQuoting && isQuoting(c):
		case isClockWord(word[:n]):
			return true
		default:
			n = 0
		}
	}
	return isClockWord(word[:n])
}

func isClockWord(word []byte) bool {
	switch string(word) {
	case "now", "today", "tomorrow", "yesterday":
		return true
	}
	return false
}
