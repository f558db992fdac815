package environ

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// A lent backend cannot tell a value that the node has given it from an equal one that the client has set. On the client's own kind
// of backend pg_settings does, so the statements must tell. Only the source rests on that, and no value.

// sources has the lent built-in settings that the client has set itself.
type sources struct {
	ended, now settings.Set // as of the last transaction's end, and by the statements since
}

func (l *Loan) hasBuiltIn(name string) bool { return l.has(name) && !settings.IsCustom(name) }

func sourcesOf(l *Loan, own settings.Set) (s sources) {
	for name := range own.All() {
		if l.hasBuiltIn(name) {
			s.ended = s.ended.With(name, "")
		}
	}
	return sources{s.ended, s.ended}
}

func (s *sources) has(name string) bool {
	_, has := s.now.Get(name)
	return has
}

// note follows a statement that is about to run.
func (s *sources) note(l *Loan, summary *classify.Summary, f *plain.State) {
	if rollsBack(summary) {
		s.now = s.ended
		return
	}
	for name := range l.values.All() {
		if resetsForSession(f, name) {
			s.now = s.now.Without(name)
		} else if l.hasBuiltIn(name) && slices.Contains(f.Settings, name) {
			s.now = s.now.With(name, "")
		}
	}
}

// asGiven spells the lent values that have been read back as the client's login did, where they are still those.
func (t *Taking) asGiven(values settings.Set) (settings.Set, error) {
	e := t.Env
	if t.Failed {
		e.sources.now = e.sources.ended
	}
	var sql strings.Builder
	for name, given := range e.Loan.values.All() {
		if value, read := values.Get(name); read && value != given && e.Loan.hasBuiltIn(name) && !e.sources.has(name) {
			fmt.Fprintf(&sql, "SELECT %[1]s WHERE CASE WHEN pg_catalog.set_config(%[1]s, NULL, true) IS NOT NULL THEN pg_catalog.texteq(pg_catalog.set_config(%[1]s, %[2]s, true), %[3]s) END;",
				sqltext.QuoteLiteral(name), sqltext.QuoteLiteral(given), sqltext.QuoteLiteral(value))
		}
	}
	if sql.Len() == 0 {
		return values, nil
	}
	rows, err := ask(t.Line, sql.String())
	for _, row := range rows {
		given, _ := e.Loan.values.Get(row[0])
		values = values.With(row[0], given)
	}
	return values, err
}
