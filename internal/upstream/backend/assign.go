package backend

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// A value in Settings is mostly the text that set_config takes. Two kinds say more than a text can.

// Unset is the value of a custom setting that a session has named, and given no value of its own. It reads as the
// server's configuration says, also after a reload, or else as empty.
const Unset = "\x01pgcarpool: unset"

const identified = "\x01pgcarpool: role "

// RoleValue returns the value of role or session_authorization that stands for one role, whatever it comes to be called.
func RoleValue(oid, name string) string { return identified + oid + " " + name }

// RoleName returns the name that the role of such a value had. It returns any other value as it is.
func RoleName(value string) string {
	if role, ok := strings.CutPrefix(value, identified); ok {
		_, value, _ = strings.Cut(role, " ")
	}
	return value
}

// Assignment returns a statement that gives the session one of a Settings' values, and its arguments. It has no rows.
func Assignment(name, value string) (sql string, args []string) {
	if role, ok := strings.CutPrefix(value, identified); ok && (name == settingRole || name == settingAuthorization) {
		oid, _, _ := strings.Cut(role, " ")
		return "SELECT WHERE pg_catalog.set_config($1, pg_catalog.pg_get_userbyid($2), false) IS NULL", []string{name, oid}
	} else if value == Unset {
		return "SELECT WHERE pg_catalog.set_config($1, NULL, false) IS NULL", []string{name}
	} else if name == ApplicationName && len(value) > maxName && escapedByte.MatchString(value) {
		if raw, valid := unescapeName(value); len(raw) <= maxName {
			return escapedNameSQL, []string{name, hex.EncodeToString(valid), hex.EncodeToString(raw)}
		}
	}
	return "SELECT WHERE pg_catalog.set_config($1, $2, false) IS NULL", []string{name, value}
}

// From 16 on, the server cuts an application_name and then escapes its bytes. What it prints may be too long to be set again.
const (
	maxName        = 63
	escapedNameSQL = `SELECT WHERE pg_catalog.set_config($1, pg_catalog.convert_from(pg_catalog.decode(
CASE WHEN pg_catalog.nameeq(pg_catalog.getdatabaseencoding(), 'UTF8') THEN $2 ELSE $3 END, 'hex'), pg_catalog.getdatabaseencoding()), false) IS NULL`
)

var escapedByte = regexp.MustCompile(`\\x(0[1-9a-f]|7f|[189a-f][0-9a-f])`)

// unescapeName returns bytes that the server prints as name. In the second result, those that are not UTF-8 stay escaped.
func unescapeName(name string) (raw, valid []byte) {
	raw = escapedByte.ReplaceAllFunc([]byte(name), func(escape []byte) []byte {
		b, _ := hex.AppendDecode(nil, escape[2:])
		return b
	})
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
