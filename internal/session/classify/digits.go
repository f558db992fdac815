package classify

import (
	"bytes"
	"regexp"
	"slices"
)

var afterDigits = regexp.MustCompile(`^(?:[eE][-+]?\d{1,9})?\s*[a-z]{0,3}$`)

// PrintedDigits is how many significant digits the server prints of a setting that is a real number.
const PrintedDigits = 6

// Digits returns the significant digits of a number, which may have a unit. It is zero for any other text.
// A regular expression for the whole would take a tenth of a second over a long run of digits.
func Digits(text []byte) int {
	whole, rest := cutDigits(bytes.TrimLeft(text, " \t\n\f\r+-"))
	fraction, rest := cutDigits(bytes.TrimPrefix(rest, []byte(".")))
	if !afterDigits.Match(rest) {
		return 0
	}
	return len(bytes.Trim(slices.Concat(whole, fraction), "0"))
}

func cutDigits(text []byte) (digits, rest []byte) {
	rest = bytes.TrimLeft(text, "0123456789")
	return text[:len(text)-len(rest)], rest
}
