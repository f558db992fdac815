package settings

import (
	"encoding/hex"
	"fmt"
	"math/bits"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// From 16 on, the server cuts an application_name and then escapes its bytes. What it prints may be too long to be set again.
const (
	maxName        = 63
	escapedNameSQL = `SELECT WHERE pg_catalog.set_config($1, pg_catalog.convert_from(pg_catalog.decode(
CASE WHEN pg_catalog.nameeq(pg_catalog.getdatabaseencoding(), 'UTF8') THEN $2 ELSE $3 END, 'hex'), pg_catalog.getdatabaseencoding()), false) IS NULL`
)

var escapedByte = regexp.MustCompile(`\\x(0[1-9a-f]|7f|[189a-f][0-9a-f])`)

// unescapeName returns bytes that the server prints as name, or nil if that needs none. In the second result, those that are not UTF-8 stay escaped.
func unescapeName(name string) (raw, valid []byte) {
	if len(name) <= maxName {
		return nil, nil
	}
	raw = escapedByte.ReplaceAllFunc([]byte(name), func(escape []byte) []byte {
		b, _ := hex.AppendDecode(nil, escape[2:])
		return b
	})
	if len(raw) > maxName {
		return nil, nil
	}
	for rest := raw; len(rest) > 0; {
		r, size := utf8.DecodeRune(rest)
		if r == utf8.RuneError && size == 1 {
			valid = fmt.Appendf(valid, `\x%02x`, rest[0])
		} else {
			valid = append(valid, rest[:size]...)
		}
		rest = rest[size:]
	}
	return raw, valid
}

// NameLiteral returns the constant that sets an application_name in a database of the given encoding.
func NameLiteral(name, encoding string) string {
	raw, valid := unescapeName(name)
	if raw == nil {
		return sqltext.QuoteLiteral(name)
	} else if encoding == "UTF8" {
		raw = valid
	}
	literal := []byte("E'")
	for _, b := range raw {
		literal = fmt.Appendf(literal, `\x%02x`, b)
	}
	return string(literal) + "'"
}

// StoredName returns what a server makes of a login's application_name, whose bytes it does not convert. params are those that it reports.
func StoredName(name string, version int, params []Param) string {
	encoding := FindParam(params, "server_encoding")
	wide := strings.HasPrefix(encoding, "EUC_") || encoding == "MULE_INTERNAL"
	if wide && encoding == FindParam(params, ClientEncoding) {
		return name
	}
	var stored []byte
	for _, b := range []byte(cutName(name, encoding == "UTF8")) {
		switch {
		case ' ' <= b && b <= '~':
			stored = append(stored, b)
		case version < 160000:
			stored = append(stored, '?')
		default:
			stored = fmt.Appendf(stored, `\x%02x`, b)
		}
	}
	if wide { // no statement could give it bytes that are invalid there
		return cutName(string(stored), false)
	}
	return string(stored)
}

// cutName goes by the first byte of each character, as the server does.
func cutName(name string, isUTF8 bool) string {
	for end := 0; len(name) > maxName; {
		size := bits.LeadingZeros8(^name[end])
		if !isUTF8 || size < 2 || size > utf8.UTFMax {
			size = 1
		}
		if end += size; end > maxName {
			return name[:end-size]
		}
	}
	return name
}
