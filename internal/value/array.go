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
	word := func(i int) uint32 { return binary.BigEndian.Uint32(array[4*i:]) }
	if len(array) < emptyHeaderLen || word(1) > 1 || word(2) != element {
		return nil, 0, false
	}
	if word(0) == 0 {
		return nil, 0, len(array) == emptyHeaderLen
	}
	if word(0) != 1 || len(array) < headerLen || word(3) > maxElements || word(4) != 1 {
		return nil, 0, false
	}
	rest := array[headerLen:]
	for range word(3) {
		if len(rest) < 4 {
			return nil, 0, false
		}
		size := int(int32(binary.BigEndian.Uint32(rest)))
		if size < -1 || size > len(rest)-4 {
			return nil, 0, false
		}
		rest = rest[4+max(size, 0):]
	}
	return array[headerLen:], int(word(3)), len(rest) == 0
}

// BeginArray appends the start of a Bind parameter that is a binary array.
// Pass the returned mark to EndArray once the elements follow.
func BeginArray(dst []byte, element uint32) (out []byte, mark int) {
	mark = len(dst)
	for _, word := range [...]uint32{0, 1, 1, element, 0, 1} {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return dst, mark
}

// EndArray closes an array of n elements. If n is zero it drops what was appended.
func EndArray(dst []byte, mark, n int) []byte {
	if n == 0 {
		dst = dst[:mark+4+headerLen]
	}
	binary.BigEndian.PutUint32(dst[mark:], uint32(len(dst)-mark-4))
	binary.BigEndian.PutUint32(dst[mark+4+emptyHeaderLen:], uint32(n))
	return dst
}
