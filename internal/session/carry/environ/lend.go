package environ

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A backend is lent to a client if it has logged in without some of that one's startup parameters, and gets them as if
// the client had set them. The two differ only in what a reset gives, and in pg_settings. See journal/lent-backends.md.

// lendable are the built-in settings that any role may make, and that act alike either way. work_mem is not, since it has a second name.
var lendable = []string{
	"timezone", settings.DateStyle, "intervalstyle", settings.SearchPath, "extra_float_digits", "bytea_output", "jit",
	"plan_cache_mode", statementTimeout, lockTimeout, "idle_in_transaction_session_timeout",
}

// Loan is the two ways to give a backend a client's startup parameters.
type Loan struct {
	whole, rest settings.Startup
	values      settings.Set // which rest lacks
}

// NewLoan returns nil if no parameter of a login can be left out.
func NewLoan(login backend.Login) *Loan {
	if login.Startup.HasSwitches() {
		return nil
	}
	rest, values := login.Startup.Split(func(name, value string) bool {
		isUTF8 := name == settings.ClientEncoding && slices.Contains([]string{"utf8", "utf-8", "'utf-8'"}, strings.ToLower(value))
		return isUTF8 || value != "" && settings.Movable(name, value) && (slices.Contains(lendable, name) || login.Defaults.TakesAnyValue(name))
	})
	if values == (settings.Set{}) {
		return nil
	}
	return &Loan{login.Startup, rest, values}
}

// Split returns what a lent backend logs in with, and what it must be given for a client with some settings.
func (l *Loan) Split(own settings.Set) (settings.Startup, settings.Set) {
	return l.rest, l.values.Overlay(own)
}

// SetLent changes the way, while the client has no backend. It returns the settings, for Set.
func (e *Env) SetLent(lent bool) (values settings.Set) {
	if e.Lent = lent; lent {
		e.Startup, values = e.Loan.Split(e.Settings)
		for name, value := range e.Settings.All() {
			if e.Loan.has(name) {
				e.overrides = e.overrides.With(name, value)
			}
		}
	} else {
		e.Startup, values = e.Loan.whole, e.Settings
		for name := range e.Loan.values.All() {
			values = values.Without(name)
		}
		values, e.overrides = values.Overlay(e.overrides), settings.Set{}
	}
	e.Given = e.Startup.Settings()
	e.assigned = settings.Set{}
	for name, value := range values.All() {
		if value != settings.Unset {
			e.assigned = e.assigned.With(name, value)
		}
	}
	return values
}

// withLent returns values with those that a lent backend is given. No statement that runs there changes them.
func (e *Env) withLent(values settings.Set) settings.Set {
	if !e.Lent {
		return values
	}
	return values.Overlay(e.Loan.values).Overlay(e.overrides)
}

// Path returns the search_path that the client has set or logged in with, or "".
func (e *Env) Path() string {
	path, set := e.Settings.Get(settings.SearchPath)
	if !set {
		path, _ = e.Given.Get(settings.SearchPath)
	}
	return path
}

func (l *Loan) has(name string) bool {
	_, has := l.values.Get(name)
	return has
}

// Allows reports whether a statement may run on a lent backend. It must leave the lent settings as they are, and make none that could pin its client there.
func (l *Loan) Allows(v *plain.Verdict) bool {
	resets := func(d plain.Default) bool { return d.Name == "" || l.has(d.Name) }
	binds := func(name string) bool { return l.has(name) || !isHarmless(name) && !slices.Contains(lendable, name) }
	return v.IsBlindToOrigins() && !slices.ContainsFunc(v.Defaults, resets) && !slices.ContainsFunc(v.Settings, binds)
}

// LostSQL returns a query that has a row for each lent setting that has been reset. A custom one shows that only by
// being empty, so not if the client has made it so, or if it is among those that the statement may have set locally.
func (e *Env) LostSQL(locals []string) string {
	var names []string
	for name := range e.Loan.values.All() {
		if value, _ := e.Valued.Get(name); !settings.IsCustom(name) || value != "" && !slices.Contains(locals, name) {
			names = append(names, name)
		}
	}
	return `SELECT n FROM pg_catalog.unnest(` + sqltext.TextArray(names) + `::pg_catalog.text[]) n LEFT JOIN pg_catalog.pg_show_all_settings() s ON pg_catalog.texteq(pg_catalog.lower(s.name), n)
WHERE COALESCE(pg_catalog.textne(source, 'session'), pg_catalog.texteq(pg_catalog.current_setting(n), ''))`
}
