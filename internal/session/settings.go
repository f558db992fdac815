package session

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
)

const (
	applicationName = "application_name"
	idleTimeout     = "idle_session_timeout"
)

// environment is a client's settings, and what follows from them.
type environment struct {
	profile  *pool.Profile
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
// session needs their defaults.
func watchedSettings() []string {
	return []string{"role", "session_authorization", "statement_timeout", "lock_timeout", idleTimeout}
}

// param returns the value that the client was last told.
func (s *session) param(name string) string { return backend.FindParam(s.params, name) }

// reportParams tells the client of real changes. The backend also reports those made to set it up.
func (s *session) reportParams() {
	changed := false
	for _, name := range s.link.reported {
		if value := s.link.conn.Param(name); value != s.param(name) {
			s.out = wire.AppendParameterStatus(s.out, name, value)
			changed = true
		}
	}
	s.link.reported = s.link.reported[:0]
	if changed {
		s.params = s.link.conn.Params()
		s.setSettings(s.settings)
	} else if s.link.adjusted {
		s.deriveParsing()
	}
}

// setSettings replaces the settings and all that follows from them and from the reported parameters.
func (s *session) setSettings(settings backend.Settings) {
	s.settings = settings
	encoding, name := s.param("client_encoding"), s.param(applicationName)
	s.dialect = sqltext.DialectOf(s.param)
	s.asciiSafe = !sqltext.HidesASCII(encoding)

	s.deriveParsing()
	s.published.application.Store(&name)
	s.merger.SetSession(s.client.Login, settings, s.dialect)
	if s.listener != nil {
		s.listener.SetEncoding(encoding)
	}
}

// settingsByName returns a query for the name and value of each of the settings that exists.
func settingsByName(names []string) string {
	return `SELECT n, v FROM pg_catalog.unnest(` + textArray(names) + `) n, pg_catalog.current_setting(n, true) v WHERE v IS NOT NULL`
}

func textArray(texts []string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = sqltext.QuoteLiteral(text)
	}
	return "ARRAY[" + strings.Join(quoted, ",") + "]"
}

// listedSettings follows settingsByName. It overrides what that says of any setting that the server can list.
const listedSettings = `; SET LOCAL statement_timeout = 0;
SELECT pg_catalog.lower(name), pg_catalog.current_setting(name), source FROM pg_catalog.pg_show_all_settings()
WHERE source = 'session' OR name LIKE '%.%'`

// probeSettings reads back the settings that the client's statements may have changed.
func (s *session) probeSettings(f *classify.Footprint) error {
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
		names = slices.DeleteFunc(names, func(name string) bool { return !classify.IsCustom(name) })
		names = append(names, watchedSettings()...)
		for name := range s.settings.All() {
			if classify.IsCustom(name) {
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
		next = s.applySetting(next, row)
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

// isHarmless reports whether any role may set the setting to the value that it has.
func isHarmless(name string) bool {
	return classify.IsCustom(name) || name == applicationName || name == "search_path" ||
		slices.Contains(watchedSettings(), name) && name != "session_authorization" // which also resets role
}

// applySetting applies a row of settingsByName or of listedSettings.
func (s *session) applySetting(settings backend.Settings, row []string) backend.Settings {
	name, value := row[0], row[1]
	if listed := len(row) > 2; classify.PerTransaction(name) || listed && slices.Contains(watchedSettings(), name) {
		return settings
	} else if listed && row[2] != "session" {
		return settings.Without(name)
	}
	isDefault := false
	switch name {
	case "role":
		isDefault = value == "none"
	case "session_authorization":
		isDefault = value == s.client.Login.User
	case "statement_timeout":
		s.statementTimeout, _ = backend.ParseDuration(value)
		isDefault = s.statementTimeout == s.profile.StatementTimeout
	case "lock_timeout":
		s.lockTimeout, _ = backend.ParseDuration(value)
		isDefault = s.lockTimeout == s.profile.LockTimeout
	case idleTimeout:
		s.idleTimeout, _ = backend.ParseDuration(value)
		isDefault = s.idleTimeout == s.profile.IdleSessionTimeout
	}
	if _, atStartup := s.startup.Get(name); isDefault && !atStartup {
		return settings.Without(name)
	}
	return settings.With(name, value)
}

// isPristine reports whether RESET ALL would change nothing, nor DISCARD ALL if that is meant.
func (s *session) isPristine(discards bool) bool {
	if s.settings == s.startup {
		return true
	}
	_, hasRole := s.settings.Get("role")
	_, hasAuthorization := s.settings.Get("session_authorization")
	return s.settings == s.pristine && (!discards || !hasRole && !hasAuthorization)
}

// restoreStartup completes a RESET. The backend went back to its own defaults, but the client's are those of
// its startup message.
func (s *session) restoreStartup(f *classify.Footprint) (err error) {
	if sql := s.restoringSQL(f); sql != "" {
		_, err = s.ask(sql)
	}
	return err
}

// restoringSQL returns "" if f resets none of the startup settings.
func (s *session) restoringSQL(f *classify.Footprint) string {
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

// spareBackend takes the client's idle-session timeout off a backend that is about to idle in the pool.
func (s *session) spareBackend() {
	if s.idleTimeout == 0 {
		return
	}
	if _, set := s.settings.Get(idleTimeout); set && s.configure(s.settings.Without(idleTimeout)) != nil {
		s.link.spoiled = true
	}
}
