package password

import (
	"strings"
	"unicode/utf8"

	"github.com/xdg-go/stringprep"
	"golang.org/x/text/unicode/norm"
)

// normalize applies SASLprep as PostgreSQL does, which differs from the RFC in three ways: it maps spaces first,
// it looks for prohibited characters before it normalizes, and it keeps a password that it refuses.
func normalize(password string) string {
	spaced := strings.Map(func(r rune) rune {
		if stringprep.TableC1_2.Contains(r) {
			return ' '
		} else if r == todoSoftHyphen {
			return -1
		}
		return r
	}, password)
	profile := stringprep.SASLprep
	profile.Normalize = false
	mapped, err := profile.Prepare(spaced)
	if err != nil || mapped == "" || !utf8.ValidString(password) {
		return password
	}
	return norm.NFKC.String(mapped)
}

// todoSoftHyphen is mapped to nothing by the RFC, but not by the library.
const todoSoftHyphen = '\u1806'
