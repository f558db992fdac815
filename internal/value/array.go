package value

import "encoding/binary"

// A binary array starts with its dimensions, a NULL flag and its element type,
// and then a length and a lower bound for each dimension.
const (
	emptyHeaderLen = 12
	headerLen      = 20
)

// maxElements bounds a binary array in a batch. Taking a slice walks the joined
// array from its start, so the cost grows with the square of the total.
const maxElements = 64

// Elements returns the encoded elements of a binary array, and their number.
// It accepts only a short, well-framed list of the given type, counted from 1.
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
	if length > maxElements || lowerBound != 1 {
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

// BeginArray appends the start of a Bind parameter that is a binary array.
// Pass the returned mark to EndArray once the elements follow.
func BeginArray(dst []byte, element uint32) (out []byte, mark int) {
	mark = len(dst)
	// The parameter's size, and then the header. EndArray sets both zeros.
	for _, word := range [...]uint32{0, 1, 1, element, 0, 1} {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return dst, mark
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
