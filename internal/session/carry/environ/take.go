package environ

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// Taking is the reading of a backend's settings, once it has no transaction open.
type Taking struct {
	Env      *Env
	Line     *relay.Line
	User     string // of the login
	Defaults Defaults
	Presumed Presumed
	Failed   bool // a statement of the transaction has failed
	Kept     bool // the client keeps its backend for a setting

	// What Take has found, also if it then failed.
	Asked      bool // the backend was asked anything
	Listed     bool // for all settings, so that the next two are known
	Unreadable bool // one cannot be read in full
	Fragile    bool // another backend might refuse one
}

// Take reads back the settings that the client's statements may have changed, and returns all that it now has.
func (t *Taking) Take(f *plain.State) (next settings.Set, err error) {
	names := slices.Clone(f.Settings)
	for _, name := range f.Locals {
		if t.Env.IsNewCustom(name) {
			names = append(names, name)
		}
	}
	// Listing costs a millisecond, but only the list tells a setting that was made from one left at its
	// default. That matters where the role could not make it again.
	listing := f.Kinds.Has(plain.AnySetting) || slices.ContainsFunc(f.Defaults, func(d plain.Default) bool { return !d.Local }) ||
		(t.Failed || t.Kept) && len(names) > 0 ||
		slices.ContainsFunc(names, func(name string) bool { return !isHarmless(name) })
	if !listing && len(names) == 0 {
		return t.Env.Settings, nil
	}

	next, t.Asked = t.Env.Settings, true
	var rows [][]string
	if listing {
		next = settings.Set{}
		rows, err = t.listSettings(names)
	} else {
		rows, err = ask(t.Line, settingsByName(names))
	}
	if err != nil {
		return next, err
	}
	for _, row := range rows {
		next = t.applySetting(next, row, f)
	}
	if next, err = t.withUnset(next, names, listing); err != nil {
		return next, err
	}
	_, hasUser := next.Get(settings.SessionAuthorization) // which unsets the role
	if role, _ := next.Get(settings.Role); settings.RoleName(role) == t.Defaults.Role && !hasUser {
		next = next.Without(settings.Role)
	}
	t.Line.Conn.Adopt(next)
	return t.Presumed.withdraw(next), nil
}

// Taken follows the Set of what a Taking has read.
func (e *Env) Taken() { e.assigned = e.Valued }

// withUnset marks the custom settings that have just been read, and whose values are not the client's own. As its own
// they would outrank the next reload. The server does not give their source, so the statements and the value must tell.
func (t *Taking) withUnset(values settings.Set, read []string, all bool) (settings.Set, error) {
	var names []string
	if t.Failed {
		t.Env.assigned = t.Env.Valued
	}
	for name, value := range values.All() {
		mark, own := t.Env.assigned.Get(name)
		if own = own && (mark != settings.Unset || value != ""); settings.IsCustom(name) && (all || slices.Contains(read, name)) && !own {
			names = append(names, name)
		}
	}
	unset, err := t.unlistedWhere(names, "pg_catalog.texteq(pg_catalog.current_setting(n), pg_catalog.set_config(n, NULL, true))")
	for _, name := range unset {
		if values = values.With(name, settings.Unset); t.Line.Conn.StartedWith(name) {
			values = values.Without(name)
		}
	}
	return values, err
}

// listSettings returns the rows of all settings that can be listed, and of the custom ones that the client has or has
// named.
func (t *Taking) listSettings(named []string) ([][]string, error) {
	byName, builtIn := watchedSettings(), []string(nil)
	all := t.Env.Settings
	for _, name := range named {
		all = all.With(name, "")
	}
	for name := range t.Env.Given.Overlay(all).All() {
		if _, made := all.Get(name); settings.IsCustom(name) {
			byName = append(byName, name)
		} else if made && !isHarmless(name) && name != settings.SessionAuthorization {
			builtIn = append(builtIn, name)
		}
	}
	rows, err := ask(t.Line, settingsByName(byName)+listedSettings(builtIn))
	if err != nil {
		return nil, err
	}
	find := func(name string) int {
		return slices.IndexFunc(rows, func(row []string) bool { return row[0] == name })
	}
	unlisted := func() []string {
		return slices.DeleteFunc(slices.Clone(builtIn), func(name string) bool { return find(name) >= 0 })
	}
	if otherUser := rows[find(settings.SessionAuthorization)][1] != t.User; otherUser || rows[find(settings.Role)][1] != "none" {
		asLogin := "SET LOCAL ROLE NONE; " // which may see more
		if otherUser {
			asLogin = "SET LOCAL SESSION AUTHORIZATION DEFAULT; " + asLogin
		}
		more, err := ask(t.Line, asLogin+listedSettings(builtIn))
		if err != nil {
			return nil, err
		}
		rows = append(rows, more...)
	}

	rounded := slices.ContainsFunc(rows, func(row []string) bool {
		return isListed(row) && row[columnSource] == "session" && row[columnType] == "real" && classify.Digits([]byte(row[1])) == classify.PrintedDigits
	})
	var hidden [][]string
	if names := unlisted(); len(names) > 0 && !t.Failed {
		hidden, err = ask(t.Line, `SELECT FROM pg_catalog.unnest(`+sqltext.TextArray(names)+`) n WHERE 'NO_SHOW_ALL' OPERATOR(pg_catalog.<>) ALL (pg_catalog.pg_settings_get_flags(n))`)
	}
	t.Listed, t.Unreadable, t.Fragile = true, rounded || len(hidden) > 0, slices.ContainsFunc(rows, t.mayBeRefused)
	return rows, err
}

// mayBeRefused reports whether a row is of a setting that needs a right which may be revoked, or an object which may be
// dropped. A session that has it then goes on, but no other could be given it.
func (t *Taking) mayBeRefused(row []string) bool {
	if !isListed(row) || row[columnSource] != "session" {
		return false
	}
	switch value := row[1]; row[0] {
	case "default_text_search_config":
		return !strings.HasPrefix(value, "pg_catalog.")
	case "default_tablespace", "temp_tablespaces", "default_table_access_method":
		return !slices.Contains([]string{"", `""`, "pg_default", "heap"}, value)
	}
	return row[columnContext] != "user" && !t.Env.Superuser
}

// MadeAmong returns those of some custom settings that the server does not list, and that the session has made.
func (t *Taking) MadeAmong(names []string) ([]string, error) {
	return t.unlistedWhere(names, isMade)
}

const isMade = "pg_catalog.texteq(pg_catalog.current_setting(n), '') OR pg_catalog.textne(pg_catalog.current_setting(n), pg_catalog.set_config(n, NULL, true))"

// HasMadeAny is MadeAmong for names in UTF8 that the client's encoding may lack.
func (t *Taking) HasMadeAny(names []string) (bool, error) {
	if len(names) == 0 {
		return false, nil
	}
	encoded := make([]string, len(names))
	for i, name := range names {
		encoded[i] = hex.EncodeToString([]byte(name))
	}
	rows, err := t.Line.Ask(relay.Query{SQL: `SELECT FROM pg_catalog.unnest(` + sqltext.TextArray(encoded) + `) h, pg_catalog.convert_from(pg_catalog.decode(h, 'hex'), 'UTF8') n` + whereUnlisted(isMade)})
	return len(rows) > 0, err
}

func whereUnlisted(condition string) string {
	return "\nWHERE CASE WHEN 'NO_SHOW_ALL' OPERATOR(pg_catalog.=) ANY (pg_catalog.pg_settings_get_flags(n)) THEN " + condition + " END"
}

// unlistedWhere returns those of some custom settings that the server does not list, and that meet a condition on their name n.
func (t *Taking) unlistedWhere(names []string, condition string) ([]string, error) {
	if len(names) == 0 {
		return nil, nil
	}
	rows, err := t.Line.Ask(relay.Query{SQL: `SELECT n FROM pg_catalog.unnest(` + sqltext.TextArray(slices.Compact(slices.Sorted(slices.Values(names)))) + `) n` + whereUnlisted(condition)})
	return slices.Concat(rows...), err
}

// OnlyRespelled reports whether the settings are the old ones as the server prints them, such as 5s for 5000.
// Those are worth keeping, since only clients with the same settings share batches.
func (t *Taking) OnlyRespelled(old settings.Set) bool {
	var tests []string
	respelled := old
	for name, was := range old.All() {
		if value, ok := t.Env.Settings.Get(name); ok && value != was && !settings.IsCustom(name) {
			respelled = respelled.With(name, value)
			tests = append(tests, "pg_catalog.set_config("+sqltext.QuoteLiteral(name)+", "+sqltext.QuoteLiteral(was)+", true) OPERATOR(pg_catalog.=) "+sqltext.QuoteLiteral(value))
		}
	}
	if respelled != t.Env.Settings {
		return false
	}
	rows, _ := ask(t.Line, "SELECT WHERE "+strings.Join(tests, " AND "))
	return len(rows) > 0
}

// applySetting applies a row of settingsByName or of listedSettings, after statements that have done f.
func (t *Taking) applySetting(values settings.Set, row []string, f *plain.State) settings.Set {
	name, value := row[0], row[1]
	switch listed := isListed(row); {
	case classify.PerTransaction(name):
		return values
	case listed && name == statementTimeout: // the listing has overwritten its source
		if reset, _ := settings.ParseDuration(row[columnReset] + "ms"); reset != t.Env.StatementTimeout || t.hasSet(name, f) {
			return values
		}
		return values.Without(name)
	case listed && row[columnSource] != "session":
		return values.Without(name)
	}
	given, isGiven := t.Env.Given.Get(name)
	isDefault := isGiven && value == given && settings.IsCustom(name)
	switch name {
	case settings.SessionAuthorization:
		isDefault = value == t.User
	case statementTimeout:
		t.Env.StatementTimeout, _ = settings.ParseDuration(value)
	case lockTimeout:
		t.Env.LockTimeout, _ = settings.ParseDuration(value)
	case idleTimeout:
		t.Env.IdleTimeout, _ = settings.ParseDuration(value)
	}
	if isDefault {
		return values.Without(name)
	} else if roleFunctions[name] != "" && value != "none" {
		value = settings.RoleValue(row[2], value)
	}
	return values.With(name, value)
}

// hasSet reports whether the client has made a setting, earlier or by f, and f has not reset it. A value cannot
// tell that: one that equals the default still outranks the next reload.
func (t *Taking) hasSet(name string, f *plain.State) bool {
	_, earlier := t.Env.Valued.Get(name)
	surely := !t.Failed && slices.Contains(f.Settings, name)
	return (earlier || surely) && !resetsForSession(f, name)
}
