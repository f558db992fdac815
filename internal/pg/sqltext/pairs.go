package sqltext

import (
	"bytes"
	"errors"
	"slices"
	"unicode/utf8"
)

// Pairs says which bytes begin a character whose next byte can look like ASCII. No server encoding has any.
type Pairs uint8

const (
	noPairs      Pairs = iota
	allPairs           // every byte beyond ASCII
	jisPairs           // likewise, but for the half-width katakana
	jis2004Pairs       // likewise, and the server may convert one to a backslash
)

func pairsOf(encoding string) Pairs {
	switch encoding {
	case "SHIFT_JIS_2004":
		return jis2004Pairs
	case "SJIS":
		return jisPairs
	case "BIG5", "GBK", "UHC", "GB18030", "JOHAB":
		return allPairs
	}
	return noPairs
}

// ErrHiddenASCII is why statements in an encoding that HidesASCII are not merged.
var ErrHiddenASCII = errors.New("the client's encoding can hide ASCII bytes in other characters")

// HidesASCII reports whether a byte of a multibyte character can look like ASCII in a client encoding.
func HidesASCII(encoding string) bool { return pairsOf(encoding) != noPairs }

// mask returns a copy of sql in which no part of a character looks like ASCII, or nil if none does.
func (p Pairs) mask(sql []byte) (masked []byte) {
	for i := 0; p != noPairs && i+1 < len(sql); i++ {
		if c := sql[i]; c < utf8.RuneSelf || p >= jisPairs && 0xa1 <= c && c <= 0xdf {
			continue
		}
		if i++; sql[i] < utf8.RuneSelf {
			if masked == nil {
				masked = slices.Clone(sql)
			}
			masked[i] |= utf8.RuneSelf
		}
	}
	return masked
}

// mayGainBackslash reports whether the server's conversion may put one into a text. No other conversion makes one.
func (p Pairs) mayGainBackslash(text []byte) bool {
	return p == jis2004Pairs && bytes.Contains(text, []byte{0x81, 0x5f})
}

// written returns a part of the input without its mask.
func (l *Lexer) written(start, end int) []byte {
	if l.unmasked != nil {
		return l.unmasked[start:end]
	}
	return l.sql[start:end]
}

// hides reports whether a part of the input has the byte c inside a character.
func (l *Lexer) hides(start, end int, c byte) bool {
	for i := start; l.unmasked != nil && i < end; i++ {
		if l.unmasked[i] == c && l.sql[i] != c {
			return true
		}
	}
	return false
}
