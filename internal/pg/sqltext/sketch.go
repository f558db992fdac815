package sqltext

import "bytes"

// sketched is how much of a text Sketch reads.
const sketched = 1 << 10

// Sketch returns a number other than zero that texts mostly share if they differ only in their numbers, strings and lengths of lists.
// It is quick, and only a hint: it knows nothing of comments or escapes.
func Sketch(sql []byte) uint64 {
	const prime = 1099511628211
	sum, inName := uint64(0), false
	for rest := sql[:min(len(sql), sketched)]; len(rest) > 0; {
		c := rest[0]
		rest = rest[1:]
		if inName = c >= 'A' || inName && c >= '0' && c <= '9'; inName {
			sum = (sum ^ uint64(c)) * prime
		} else if c == '\'' {
			_, rest, _ = bytes.Cut(rest, []byte{'\''})
		}
	}
	return sum | 1
}
