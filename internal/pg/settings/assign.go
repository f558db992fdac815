package settings

import (
	"encoding/hex"
	"strings"
)

// A value in a Set is mostly the text that set_config takes. Two kinds say more than a text can.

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

// Assignment returns a statement that gives the session one of a Set's values, and its arguments. It has no rows.
func Assignment(name, value string) (sql string, args []string) {
	if role, ok := strings.CutPrefix(value, identified); ok && (name == Role || name == SessionAuthorization) {
		oid, _, _ := strings.Cut(role, " ")
		return "SELECT WHERE pg_catalog.set_config($1, pg_catalog.pg_get_userbyid($2), false) IS NULL", []string{name, oid}
	} else if value == Unset {
		return "SELECT WHERE pg_catalog.set_config($1, NULL, false) IS NULL", []string{name}
	} else if name == ApplicationName {
		if raw, valid := unescapeName(value); raw != nil {
			return escapedNameSQL, []string{name, hex.EncodeToString(valid), hex.EncodeToString(raw)}
		}
	}
	return "SELECT WHERE pg_catalog.set_config($1, $2, false) IS NULL", []string{name, value}
}

// RoleOID returns the OID in a value that RoleValue has made, or "".
func RoleOID(value string) string {
	role, ok := strings.CutPrefix(value, identified)
	if oid, _, _ := strings.Cut(role, " "); ok {
		return oid
	}
	return ""
}
