package environ

import (
	"fmt"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// watchedSettings are read by name, because pg_settings omits them or a probe disturbs them, or because the
// session needs their values even if they are the defaults.
func watchedSettings() []string {
	return []string{settings.Role, settings.SessionAuthorization, statementTimeout, lockTimeout, idleTimeout}
}

// roleSQL takes a setting that names a role, and the function that gives the present name of that role. The server
// remembers the role itself, so the row has its OID too.
const roleSQL = `SELECT '%[1]s', CASE WHEN pg_catalog.texteq(pg_catalog.current_setting('%[1]s'), 'none') THEN 'none' ELSE %[2]s::pg_catalog.text END,
pg_catalog.quote_ident(%[2]s)::pg_catalog.regrole::pg_catalog.oid;`

var roleFunctions = map[string]string{settings.Role: "CURRENT_USER", settings.SessionAuthorization: "SESSION_USER"}

// A row of settingsByName has a name, a value, and for a role its OID. One of listedSettings goes on with these.
const (
	columnSource = 2 + iota
	columnReset
	columnType
	columnContext
)

func isListed(row []string) bool { return len(row) > columnContext }

// settingsByName returns queries for the name and value of each of the settings that exists. One with a FROM takes four times as long to plan.
func settingsByName(names []string) string {
	var sql []byte
	for _, name := range names {
		if function, ok := roleFunctions[name]; ok {
			sql = fmt.Appendf(sql, roleSQL, name, function)
			continue
		}
		sql = fmt.Appendf(sql, "SELECT %s, pg_catalog.current_setting(%[1]s, true) WHERE pg_catalog.current_setting(%[1]s, true) IS NOT NULL;", sqltext.QuoteLiteral(name))
	}
	return string(sql)
}

// listedSettings follows settingsByName, and overrides what that says of any setting that the server can list.
// It has the named ones too, if the role may see them.
func listedSettings(named []string) string {
	return `SET LOCAL statement_timeout = 0;
SELECT pg_catalog.lower(name), pg_catalog.current_setting(name), source, reset_val, vartype, context FROM pg_catalog.pg_show_all_settings()
WHERE pg_catalog.texteq(source, 'session') OR pg_catalog.textlike(name, '%.%')
OR pg_catalog.lower(name) OPERATOR(pg_catalog.=) ANY (` + sqltext.TextArray(append(watchedSettings(), named...)) + `)`
}

// isHarmless reports whether any role may set the setting to the value that it has.
func isHarmless(name string) bool {
	return settings.IsCustom(name) || name == settings.ApplicationName || name == settings.SearchPath ||
		slices.Contains(watchedSettings(), name) && name != settings.SessionAuthorization // which also resets role
}

// ask leaves the client's statement_timeout in force, since some of these queries read it.
func ask(line *relay.Line, sql string) ([][]string, error) {
	return line.Ask(relay.Query{SQL: sql, Timed: true})
}
