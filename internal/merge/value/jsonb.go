package value

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"unicode/utf8"
)

const maxJSONDepth = 32

// appendJSONB appends JSON as a jsonb column gives it back: with its own spacing, and each object's keys in its own order.
// What it makes of invalid JSON does not matter, since the server refuses that.
func appendJSONB(dst, text []byte) ([]byte, bool) {
	w := jsonbWriter{out: dst, rest: text}
	ok := w.value(0) && w.peek() == 0
	return w.out, ok
}

// jsonbWriter moves JSON from rest to out. Its methods report false if they cannot.
type jsonbWriter struct{ out, rest []byte }

// peek skips white space, and returns the next byte, or zero.
func (w *jsonbWriter) peek() byte {
	for ; len(w.rest) > 0; w.rest = w.rest[1:] {
		if w.rest[0] > ' ' {
			return w.rest[0]
		}
	}
	return 0
}

func (w *jsonbWriter) move(n int) { w.out, w.rest = append(w.out, w.rest[:n]...), w.rest[n:] }

// accept moves a mark of punctuation, if that comes next.
func (w *jsonbWriter) accept(mark byte) bool {
	if w.peek() != mark {
		return false
	}
	if w.move(1); mark == ',' || mark == ':' {
		w.out = append(w.out, ' ')
	}
	return true
}

func (w *jsonbWriter) value(depth int) bool {
	switch {
	case depth > maxJSONDepth:
		return false
	case w.peek() == '"':
		return w.quoted()
	case w.accept('{'):
		return w.accept('}') || w.members(depth+1) && w.accept('}')
	case w.accept('['):
		for more := w.peek() != ']'; more; more = w.accept(',') {
			if !w.value(depth + 1) {
				return false
			}
		}
		return w.accept(']')
	}
	n := 0
	for n < len(w.rest) && w.rest[n] > ',' && w.rest[n] != ']' && w.rest[n] != '}' {
		n++
	}
	word := w.rest[:n]
	w.move(n)
	if d, ok := parseDecimal(word); ok {
		return !d.exponent && (!d.negative || !d.isZero())
	}
	return isWord(word, "true", "false", "null")
}

// quoted moves a string. It leaves surrogates and the long escapes of special characters to the server.
func (w *jsonbWriter) quoted() bool {
	if !w.accept('"') {
		return false
	}
	for {
		n := 0
		for n < len(w.rest) && w.rest[n] != '"' && w.rest[n] != '\\' {
			n++
		}
		switch w.move(n); {
		case w.accept('"'):
			return true
		case len(w.rest) < 2:
			return false
		case w.rest[1] == '/':
			w.rest = w.rest[1:]
		case w.rest[1] != 'u':
			w.move(2)
		default:
			const length = len(`\u0000`)
			code, err := strconv.ParseUint(string(w.rest[2:min(length, len(w.rest))]), 16, 16)
			if c := rune(code); err != nil || len(w.rest) < length || c < ' ' || c == '"' || c == '\\' || !utf8.ValidRune(c) {
				return false
			}
			w.out, w.rest = utf8.AppendRune(w.out, rune(code)), w.rest[length:]
		}
	}
}

// members moves an object's members, and sorts them: shorter keys first. Of equal keys the last counts.
func (w *jsonbWriter) members(depth int) bool {
	type member struct{ start, keyEnd, end int } // in out
	list := make([]member, 0, 16)
	for more := true; more; more = w.accept(',') {
		m := member{start: len(w.out)}
		if !w.quoted() || bytes.IndexByte(w.out[m.start:], '\\') >= 0 { // an escape would sort wrongly
			return false
		}
		if m.keyEnd = len(w.out); !w.accept(':') || !w.value(depth) {
			return false
		}
		m.end = len(w.out)
		list = append(list, m)
	}
	compare := func(a, b member) int {
		return cmp.Or(cmp.Compare(a.keyEnd-a.start, b.keyEnd-b.start), bytes.Compare(w.out[a.start:a.keyEnd], w.out[b.start:b.keyEnd]))
	}
	start, end := list[0].start, len(w.out)
	slices.SortStableFunc(list, compare)
	for i, m := range list {
		if i+1 == len(list) || compare(m, list[i+1]) != 0 {
			w.out = append(append(w.out, ", "...), w.out[m.start:m.end]...)
		}
	}
	w.out = append(w.out[:start], w.out[end+len(", "):]...)
	return true
}
