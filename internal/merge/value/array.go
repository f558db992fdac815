package value

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A binary array starts with its dimensions, a NULL flag and its element type,
// and then a length and a lower bound for each dimension.
const (
	emptyHeaderLen = 12
	headerLen      = 20
)

// maxElements bounds a binary array that is joined with others. Taking a slice walks the joined
// array from its start, so the cost grows with the square of the total.
const maxElements = 64

// Elements returns the encoded elements of a binary array, and their number.
// It accepts only a well-framed list of the given type, counted from 1.
func Elements(array []byte, element uint32) (elements []byte, n int, ok bool) {
	if len(array) < emptyHeaderLen {
		return nil, 0, false
	}
	word := func(i int) uint32 { return binary.BigEndian.Uint32(array[4*i:]) }
	dimensions, hasNull, elementType := word(0), word(1), word(2)
	switch {
	case hasNull > 1 || elementType != element:
		return nil, 0, false
	case dimensions == 0:
		return nil, 0, len(array) == emptyHeaderLen
	case dimensions != 1 || len(array) < headerLen:
		return nil, 0, false
	}
	length, lowerBound := word(3), word(4)
	if lowerBound != 1 {
		return nil, 0, false
	}
	rest := array[headerLen:]
	for range length {
		if len(rest) < 4 {
			return nil, 0, false
		}
		size := int(int32(binary.BigEndian.Uint32(rest)))
		if size < -1 || size > len(rest)-4 {
			return nil, 0, false
		}
		rest = rest[4+max(size, 0):]
	}
	return array[headerLen:], int(length), len(rest) == 0
}

// Joins reports whether a binary array may be joined with others. Each slice of an array that
// has a NULL gets room for NULLs, which changes its stored bytes and its binary form.
func Joins(array []byte, element uint32) bool {
	rest, n, ok := Elements(array, element)
	ok = ok && n <= maxElements
	for ok && len(rest) > 0 {
		size := int32(binary.BigEndian.Uint32(rest))
		rest, ok = rest[4+max(size, 0):], size >= 0
	}
	return ok
}

// BeginArray appends the start of a Bind parameter that is a binary array.
// Pass the returned mark to EndArray once the elements follow.
func BeginArray(dst []byte, element uint32) (out []byte, mark int) {
	return appendHeader(append(dst, 0, 0, 0, 0), element), len(dst) // after the parameter's size
}

// appendHeader starts a list that may have NULLs, and as yet has the length zero.
func appendHeader(dst []byte, element uint32) []byte {
	for _, word := range [...]uint32{1, 1, element, 0, 1} {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return dst
}

// EndArray closes an array of n elements. If n is zero it drops any that were appended.
func EndArray(dst []byte, mark, n int) []byte {
	if n == 0 {
		dst = dst[:mark+4+headerLen]
	}
	binary.BigEndian.PutUint32(dst[mark:], uint32(len(dst)-mark-4))
	binary.BigEndian.PutUint32(dst[mark+4+emptyHeaderLen:], uint32(n))
	return dst
}

// appendArray appends the binary form of {a,"b",NULL}. It takes no spaces between the elements, and no more than Joins does.
func appendArray(dst, text []byte, element uint32) ([]byte, bool) {
	if len(text) < 2 || text[0] != '{' || text[len(text)-1] != '}' {
		return dst, false
	}
	mark := len(dst)
	if len(text) == 2 {
		return binary.BigEndian.AppendUint32(append(dst, make([]byte, 8)...), element), true
	}
	dst = appendHeader(dst, element)
	for n, rest := 1, text[1:]; n <= maxElements; n++ {
		var ok bool
		if dst, rest, ok = appendElement(dst, rest, element); !ok {
			break
		}
		if len(rest) == 1 {
			binary.BigEndian.PutUint32(dst[mark+emptyHeaderLen:], uint32(n))
			return dst, true
		}
		if len(rest) == 0 || rest[0] != ',' {
			break
		}
		rest = rest[1:]
	}
	return dst, false
}

// appendElement appends the size and the binary form of the element with which text starts.
func appendElement(dst, text []byte, element uint32) (out, rest []byte, ok bool) {
	start := len(dst) + 4
	dst = append(dst, 0, 0, 0, 0)
	if text[0] == '"' {
		for rest = text[1:]; len(rest) > 1 && rest[0] != '"'; rest = rest[1:] {
			if rest[0] == '\\' {
				rest = rest[1:]
			}
			dst = append(dst, rest[0])
		}
		rest, ok = bytes.CutPrefix(rest, []byte(`"`))
	} else {
		n := slices.IndexFunc(text, func(c byte) bool { return c <= ' ' || c == ',' || c == '{' || c == '}' || c == '"' || c == '\\' })
		if isWord(text[:n], "null") {
			return wire.AppendValue(dst[:start-4], nil), text[n:], true
		}
		dst, rest, ok = append(dst, text[:n]...), text[n:], n > 0
	}
	if ok && !IsString(element) {
		// The binary form takes the place of the text, all of which is read first.
		dst, ok = appendBinary(dst[:start], dst[start:], element)
	}
	binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst, rest, ok
}
