// Package environ carries a client's settings from one backend to the next. Env has what a backend is given, and notes what
// the client's statements assign. A Taking reads back what they have left.
package environ

import (
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

const (
	statementTimeout = settings.StatementTimeout
	lockTimeout      = "lock_timeout"
	idleTimeout      = settings.IdleSessionTimeout
	exitOnError      = "exit_on_error"
)

// maxMergedSettings bounds the bytes in the values of a merging client's built-in settings.
const maxMergedSettings = 4 << 10

// Env is a client's settings, and what follows from them.
type Env struct {
	Watched   *login.Profile   // the latest, which goes stale when the server reloads
	Startup   settings.Startup // its backends have logged in with this
	StartRole string           // see backend.Login
	Given     settings.Set     // by Startup
	Loan      *Loan            // nil if no backend can be lent to it
	Lent      bool             // its backends are, so Settings has what Startup lacks
	overrides settings.Set     // meanwhile, those of the Loan's that the client has set itself
	Spelt     settings.Set     // the application_name of its login
	Named     settings.Set     // the same as its backends are given it later
	Settings  settings.Set     // what its backends are given, as of the last transaction's end
	Valued    settings.Set     // Settings, less those that are Unset
	Shaping   settings.Set     // those of Settings that a plan may hold
	assigned  settings.Set     // the custom ones that have values of their own, by the statements so far. Unset stands for "perhaps"
	Params    []settings.Param // what the client has been told; shared, so copied to be changed

	Dialect          sqltext.Dialect
	ASCIISafe        bool         // no byte of a multibyte character looks like ASCII
	Superuser        bool         // at its login
	exitsByDefault   bool         // RESET gives it exit_on_error
	ResetsName       bool         // it has had a query that resets application_name, so its backends log in with that too
	Bulky            bool         // its built-in settings are too long for the merge engine, which keeps them with each form
	Parsing          settings.Set // those that give a statement's text its meaning
	StatementTimeout time.Duration
	LockTimeout      time.Duration
	IdleTimeout      time.Duration
}

// Knows reports whether the client has made a setting, at login or since.
func (e *Env) Knows(name string) bool {
	_, given := e.Given.Get(name)
	_, set := e.Settings.Get(name)
	return given || set
}

// Param returns the value that the client was last told.
func (e *Env) Param(name string) string { return settings.FindParam(e.Params, name) }

// Set replaces the settings, and all but Parsing of what follows from them and from the reported parameters.
func (e *Env) Set(values settings.Set) {
	values = e.withLent(values)
	e.Settings, e.Valued, e.Shaping = values, values, values
	for name, value := range values.All() {
		if value == settings.Unset {
			e.Valued = e.Valued.Without(name)
		}
		if !residue.ShapesPlans(name) {
			e.Shaping = e.Shaping.Without(name)
		}
	}
	e.Dialect = sqltext.DialectOf(e.Param)
	e.ASCIISafe = !sqltext.HidesASCII(e.Param(settings.ClientEncoding))
	size := 0
	for name, value := range e.Given.Overlay(values).All() {
		if !settings.IsCustom(name) {
			size += len(value)
		}
	}
	e.Bulky = size > maxMergedSettings
}

// Watch takes the profile of the session's present settings.
func (e *Env) Watch(p *login.Profile) {
	e.Watched, e.StatementTimeout, e.LockTimeout, e.IdleTimeout = p, p.StatementTimeout, p.LockTimeout, p.IdleSessionTimeout
	if _, set := e.Settings.Get(exitOnError); !set {
		e.exitsByDefault = p.ExitsOnError
	}
}

// TransactionTimeout returns the value of that setting, or "" if the session has no such limit.
func (e *Env) TransactionTimeout() string {
	value, set := e.Settings.Get("transaction_timeout")
	if !set {
		value = strconv.FormatInt(e.Watched.TransactionTimeout.Milliseconds(), 10)
	}
	if value == "0" {
		return ""
	}
	return value
}

// ExitsOnError reports whether a server would end the session at any error.
func (e *Env) ExitsOnError() bool {
	value, set := e.Settings.Get(exitOnError)
	return value == "on" || !set && e.exitsByDefault
}

// AdoptSpellings is for a backend that has just been given the client's settings. The server reports no value again when the
// encoding changes, so one beyond ASCII may be in another client's, and is no news.
func (e *Env) AdoptSpellings(conn *backend.Conn) {
	for i, told := range e.Params {
		if sqltext.IsASCII([]byte(told.Value)) {
			continue
		}
		if value := conn.Param(told.Name); value != told.Value && !sqltext.IsASCII([]byte(value)) && !e.Watched.Stale() {
			e.Params = slices.Clone(e.Params)
			e.Params[i].Value = value
		}
	}
}

// Tell appends a ParameterStatus for each value that is news to the client, and reports whether anything follows from those.
func (e *Env) Tell(out []byte, params []settings.Param) (_ []byte, changed bool) {
	for _, p := range params {
		if p.Value != e.Param(p.Name) {
			changed = changed || p.Name != settings.SearchPath // some change that in each transaction
			out = wire.AppendParameterStatus(out, p.Name, p.Value)
		}
	}
	e.Params = params
	return out, changed
}
