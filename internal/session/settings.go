package session

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/upstream/backend"
	"pgcarpool/internal/upstream/pool"
)

const (
	applicationName  = "application_name"
	statementTimeout = "statement_timeout"
	lockTimeout      = "lock_timeout"
	idleTimeout      = "idle_session_timeout"
	searchPath       = "search_path"
	roleSetting      = "role"
	userSetting      = "session_authorization"
)

// environment is a client's settings, and what follows from them.
type environment struct {
	watched  *pool.Profile    // the latest, which goes stale when the server reloads
	startup  backend.Settings // what RESET returns to
	settings backend.Settings // as of the last transaction's end
	pristine backend.Settings // what a RESET ALL last left, and so would not change
	params   []backend.Param  // what the client has been told; shared, so copied to be changed

	dialect          sqltext.Dialect
	asciiSafe        bool             // no byte of a multibyte character looks like ASCII
	parsing          backend.Settings // those that give a statement's text its meaning
	statementTimeout time.Duration
	lockTimeout      time.Duration
	idleTimeout      time.Duration
}

// watchedSettings are read by name, because pg_settings omits them or a probe disturbs them, or because the
// session needs their values even if they are the defaults.
func watchedSettings() []string {
	return []string{roleSetting, userSetting, statementTimeout, lockTimeout, idleTimeout}
}

// param returns the value that the client was last told.
func (s *session) param(name string) string { return backend.FindParam(s.params, name) }

// reportParams tells the client of the parameters that its statements have changed, or a reload of the server's configuration.
func (s *session) reportParams() {
	if l := s.link; !l.conn.Reports(s.params) {
		s.tell(l.conn.Params())
	}
	if s.link.adjusted {
		s.deriveParsing()
	}
}

func (s *session) tell(params []backend.Param) {
	changed := false
	for _, p := range params {
		if p.Value != s.param(p.Name) {
			changed = changed || p.Name != searchPath // nothing follows from that, and some change it in each transaction
			s.out = wire.AppendParameterStatus(s.out, p.Name, p.Value)
		}
	}
	if s.params = params; changed {
		s.setSettings(s.settings)
	}
}

// followReload tells a client without a backend what a reload of the server's configuration has changed, and reports
// whether its statement would be read as before.
func (s *session) followReload() bool {
	profile, err := s.m.pool.Profile(s.waitContext(), s.client.Login, s.settings)
	if err != nil {
		return true // its rows run under the values that it was told
	}
	parsing := s.parsing
	s.watch(profile)
	s.tell(profile.Params)
	return s.parsing == parsing
}

// watch takes the profile of the session's present settings.
func (e *environment) watch(p *pool.Profile) {
	e.watched, e.statementTimeout, e.lockTimeout, e.idleTimeout = p, p.StatementTimeout, p.LockTimeout, p.IdleSessionTimeout
}

// readDefaults learns what RESET gives on the backend for the settings that a scrub tests.
func (s *session) readDefaults() error {
	rows, err := s.ask("SET LOCAL statement_timeout = 0; SELECT pg_catalog.set_config('search_path', NULL, true), pg_catalog.set_config('role', NULL, true)")
	for _, row := range rows {
		s.link.defaultPath, s.link.defaultRole = row[0], row[1]
	}
	return err
}

// setSettings replaces the settings and all that follows from them and from the reported parameters.
func (s *session) setSettings(settings backend.Settings) {
	s.settings = settings
	encoding, name := s.param("client_encoding"), s.param(applicationName)
	s.dialect = sqltext.DialectOf(s.param)
	s.asciiSafe = !sqltext.HidesASCII(encoding)

	s.deriveParsing()
	s.published.application.Store(&name)
	s.merger.SetSession(s.client.Login, backend.AsReported(settings, s.params), s.dialect)
	if s.listener != nil {
		s.listener.SetEncoding(encoding)
	}
}

// settingsByName returns queries for the name and value of each of the settings that exists. One with a FROM takes four times as long to plan.
func settingsByName(names []string) string {
	var sql []byte
	for _, name := range names {
		sql = fmt.Appendf(sql, "SELECT %s, pg_catalog.current_setting(%[1]s, true) WHERE pg_catalog.current_setting(%[1]s, true) IS NOT NULL;", sqltext.QuoteLiteral(name))
	}
	return string(sql)
}

func textArray(texts []string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = sqltext.QuoteLiteral(text)
	}
	return "ARRAY[" + strings.Join(quoted, ",") + "]"
}

// listedSettings follows settingsByName. It overrides what that says of any setting that the server can list.
const listedSettings = `SET LOCAL statement_timeout = 0;
SELECT pg_catalog.lower(name), pg_catalog.current_setting(name), source, reset_val FROM pg_catalog.pg_show_all_settings()
WHERE source = 'session' OR name LIKE '%.%' OR name IN ('lock_timeout', 'idle_session_timeout')`

// probeSettings reads back the settings that the client's statements may have changed.
func (s *session) probeSettings(f *classify.State) error {
	names := slices.Clone(f.Settings)
	for _, name := range f.Locals {
		if _, known := s.settings.Get(name); !known {
			names = append(names, name)
		}
	}
	// Listing costs a millisecond, but only the list tells a setting that was made from one left at its
	// default. That matters where the role could not make it again.
	listing := f.Effects.Has(classify.AnySetting) || s.link.failed && len(names) > 0 ||
		slices.ContainsFunc(names, func(name string) bool { return !isHarmless(name) })
	if !listing && len(names) == 0 {
		return nil
	}

	next, rest := s.settings, ""
	if listing {
		next, rest = backend.Settings{}, listedSettings
		names = slices.DeleteFunc(names, func(name string) bool { return !backend.IsCustom(name) })
		names = append(names, watchedSettings()...)
		for name := range s.settings.All() {
			if backend.IsCustom(name) {
				names = append(names, name)
			}
		}
	}
	s.m.metrics.probes.settings.Inc()
	rows, err := s.ask(settingsByName(names) + rest)
	if err != nil {
		return err
	}
	for _, row := range rows {
		next = s.applySetting(next, row, f)
	}
	s.link.conn.Adopt(next)
	if next != s.settings {
		s.setSettings(next)
	}
	if s.link.justReset && !s.link.failed {
		s.pristine = next
	}
	return nil
}

// probeAllSettings reads every setting that the server lists, and the custom ones whose names can be guessed.
func (s *session) probeAllSettings() error {
	l, before := s.link, s.settings
	state := classify.State{Effects: classify.AnySetting}
	state.Add(&l.reach.State)
	if s.catalog.Customs(&state); len(state.Guesses) > 0 {
		rows, err := s.ask(`SET LOCAL statement_timeout = 0; SELECT n FROM pg_catalog.unnest(` + textArray(state.Guesses) + `) n
WHERE CASE WHEN 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(n))
  THEN pg_catalog.current_setting(n) = '' OR pg_catalog.current_setting(n) <> pg_catalog.set_config(n, NULL, true) END`)
		if err != nil {
			return err
		}
		state.Settings = append(state.Settings, slices.Concat(rows...)...)
	}
	if err := s.probeSettings(&state); err != nil {
		return err
	}
	if s.settings != before && s.onlyRespelled(before) {
		s.setSettings(before)
	}
	if l.retested { // a reload may be why the test has tripped
		_ = s.readDefaults() // the old ones stand
	}
	return nil
}

// onlyRespelled reports whether the settings are the old ones as the server prints them, such as 5s for 5000.
// Those are worth keeping, since only clients with the same settings share batches.
func (s *session) onlyRespelled(old backend.Settings) bool {
	var tests []string
	respelled := old
	for name, was := range old.All() {
		if value, ok := s.settings.Get(name); ok && value != was && !backend.IsCustom(name) {
			respelled = respelled.With(name, value)
			tests = append(tests, "pg_catalog.set_config("+sqltext.QuoteLiteral(name)+", "+sqltext.QuoteLiteral(was)+", true) = "+sqltext.QuoteLiteral(value))
		}
	}
	if respelled != s.settings {
		return false
	}
	rows, _ := s.ask("SELECT WHERE " + strings.Join(tests, " AND "))
	return len(rows) > 0
}

// isHarmless reports whether any role may set the setting to the value that it has.
func isHarmless(name string) bool {
	return backend.IsCustom(name) || name == applicationName || name == searchPath ||
		slices.Contains(watchedSettings(), name) && name != userSetting // which also resets role
}

// applySetting applies a row of settingsByName or of listedSettings, after statements that have done f.
func (s *session) applySetting(settings backend.Settings, row []string, f *classify.State) backend.Settings {
	name, value := row[0], row[1]
	_, atStartup := s.startup.Get(name)
	switch listed := len(row) > 2; {
	case classify.PerTransaction(name):
		return settings
	case listed && name == statementTimeout: // the listing has overwritten its source
		if reset, _ := backend.ParseDuration(row[3] + "ms"); reset != s.statementTimeout || atStartup || s.hasSet(name, f) {
			return settings
		}
		return settings.Without(name)
	case listed && row[2] != "session":
		return settings.Without(name)
	}
	isDefault := false
	switch name {
	case roleSetting:
		isDefault = value == s.link.defaultRole
	case userSetting:
		isDefault = value == s.client.Login.User
	case statementTimeout:
		s.statementTimeout, _ = backend.ParseDuration(value)
	case lockTimeout:
		s.lockTimeout, _ = backend.ParseDuration(value)
	case idleTimeout:
		s.idleTimeout, _ = backend.ParseDuration(value)
	}
	if isDefault && !atStartup {
		return settings.Without(name)
	}
	return settings.With(name, value)
}

// hasSet reports whether the client has made a setting, earlier or by f, and f has not reset it. A value cannot
// tell that: one that equals the default still outranks the next reload.
func (s *session) hasSet(name string, f *classify.State) bool {
	_, earlier := s.settings.Get(name)
	resets := func(d classify.Default) bool { return d.Covers(name) && !d.Local }
	return (earlier || !s.link.failed && slices.Contains(f.Settings, name)) && !slices.ContainsFunc(f.Defaults, resets)
}

// isPristine reports whether RESET ALL would change nothing, nor DISCARD ALL if that is meant.
func (s *session) isPristine(discards bool) bool {
	if s.settings == s.startup {
		return true
	}
	_, hasRole := s.settings.Get(roleSetting)
	_, hasAuthorization := s.settings.Get(userSetting)
	return s.settings == s.pristine && (!discards || !hasRole && !hasAuthorization)
}

// restoreStartup completes a RESET. The backend went back to its own defaults, but the client's are those of
// its startup message.
func (s *session) restoreStartup(f *classify.State) (err error) {
	if sql := s.restoringSQL(f); sql != "" {
		_, err = s.ask(sql)
	}
	return err
}

// restoringSQL returns "" if f resets none of the startup settings.
func (s *session) restoringSQL(f *classify.State) string {
	var rows []string
	for name, value := range s.startup.All() {
		reset, local := false, true
		for _, d := range f.Defaults {
			if d.Covers(name) {
				reset, local = true, local && d.Local
			}
		}
		if reset {
			rows = append(rows, fmt.Sprintf("(%s,%s,%t)", sqltext.QuoteLiteral(name), sqltext.QuoteLiteral(value), local))
		}
	}
	if len(rows) == 0 {
		return ""
	}
	return `SELECT pg_catalog.set_config(n, v, l) FROM (VALUES ` + strings.Join(rows, ",") + `) startup (n, v, l)
LEFT JOIN pg_catalog.pg_show_all_settings() s ON pg_catalog.lower(s.name) = n
WHERE coalesce(s.source <> 'session', pg_catalog.current_setting(n, true) = CASE n WHEN 'role' THEN 'none' ELSE '' END)`
}
