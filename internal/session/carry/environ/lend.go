package environ

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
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
		e.sources = sourcesOf(e.Loan, e.Settings)
	} else {
		e.Startup, values = e.Loan.whole, e.Settings
		for name, given := range e.Loan.values.All() {
			if value, _ := values.Get(name); value == given && !e.sources.has(name) {
				values = values.Without(name)
			}
		}
		e.sources = sources{}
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

// withLent returns values with those that a lent backend must be given in place of none.
func (e *Env) withLent(values settings.Set) settings.Set {
	if !e.Lent {
		return values
	}
	return e.Loan.values.Overlay(values)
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

func (l *Loan) covers(d plain.Default) bool { return d.Name == "" || l.has(d.Name) }

// pinning would keep a client on a lent backend, where a statement that was refused could never run.
const pinning = plain.Keeps | plain.KnowsPID | plain.Cursors

// Shows reports whether statements may show that a backend is lent, other than by a reset that they spell.
func (l *Loan) Shows(v *plain.Verdict) bool {
	sets := slices.ContainsFunc(v.Settings, l.has) || slices.ContainsFunc(v.Locals, l.has)
	checks := len(v.Domains) > 0 // one could come and go unseen
	return v.Level == plain.Owner || checks || v.Kinds.Has(plain.ShowsOrigins|plain.RunsLate|plain.Latent|plain.Lingers|pinning) || sets && v.Kinds.Has(plain.MayReset)
}

// Resets reports whether they spell one of a lent setting.
func (l *Loan) Resets(f *plain.State) bool { return slices.ContainsFunc(f.Defaults, l.covers) }

// MayRestore reports whether RestoringSQL can follow a text that Resets. A path takes a query, and so a snapshot.
func (l *Loan) MayRestore(text *classify.Summary, v *plain.Verdict, mayQuery bool) bool {
	ofPath := l.has(settings.SearchPath) && slices.ContainsFunc(v.Defaults, func(d plain.Default) bool { return covers(d, settings.SearchPath) })
	return text.Count == 1 && !text.Runs && !text.Analysed && !text.Has(classify.Execute) && !v.Kinds.Has(plain.RunsCode|plain.Definitions) && (mayQuery || !ofPath)
}

// RestoringSQL returns the statements that complete such resets.
func (l *Loan) RestoringSQL(resets []plain.Default) (statements []string) {
	for name, value := range l.values.InOrder() {
		i := slices.IndexFunc(resets, func(d plain.Default) bool { return covers(d, name) })
		switch literal := sqltext.QuoteLiteral(value); {
		case i < 0:
		case name == settings.SearchPath: // SET would spell it anew
			statements = append(statements, fmt.Sprintf("SELECT WHERE pg_catalog.set_config('search_path', %s, %t) IS NULL", literal, resets[i].Local))
		case resets[i].Local:
			statements = append(statements, "SET LOCAL "+sqltext.QuoteIdent(name)+" = "+literal)
		default:
			statements = append(statements, "SET "+sqltext.QuoteIdent(name)+" = "+literal)
		}
	}
	return statements
}

// LostSQL returns a query that has a row for each lent setting that has been reset.
func (l *Loan) LostSQL() string {
	var names []string
	for name := range l.values.All() {
		names = append(names, name)
	}
	return `SELECT n FROM pg_catalog.unnest(` + sqltext.TextArray(names) + `) n LEFT JOIN pg_catalog.pg_show_all_settings() s ON pg_catalog.texteq(pg_catalog.lower(s.name), n)
WHERE COALESCE(pg_catalog.textne(source, 'session'), pg_catalog.texteq(pg_catalog.current_setting(n), ''))`
}
