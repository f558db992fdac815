package sqltext

import (
	"slices"
	"strings"
	"testing"
)

func TestNoSecondByteOfACharacterIsReadAsASCII(t *testing.T) {
	tokens := []string{"a@", "E'@'", ";", `"@"`, "$$@$$", "'@'", "U&'@'", "e'\\@'", "1"}
	for _, encoding := range []string{"SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "UHC", "GB18030"} {
		for second := byte('0'); second <= '~'; second++ {
			char := string([]byte{0x95, second})
			text := strings.ReplaceAll(strings.Join(tokens, " "), "@", char)
			l := NewLexer([]byte(text), Dialect{StandardStrings: true, Pairs: pairsOf(encoding)})
			var got []string
			for token := l.Next(); token.Kind != EOF; token = l.Next() {
				got = append(got, string(l.Text(token)))
				value, ok := l.StringValue(token)
				if !ok {
					value, ok = l.Ident(token)
				}
				if ok && strings.TrimPrefix(value, "a") != char {
					t.Errorf("%s: %q is read as %q", encoding, l.Text(token), value)
				}
			}
			if !slices.Equal(got, strings.Split(text, " ")) {
				t.Errorf("%s: %q is split into %q", encoding, text, got)
			}
		}
	}
}
