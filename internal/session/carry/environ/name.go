package environ

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

// A backend has mostly not logged in with the client's application_name, so a RESET of that one setting must be completed.
// No statement fits behind a reset inside a query, so that takes a backend which has.

// Name gives the login's application_name to the backends. One beyond ASCII becomes what the server would store, since a
// statement would convert it. That takes the profile of a client with no name.
func (e *Env) Name(unnamed func() (*login.Profile, error)) error {
	e.Named = e.Spelt
	if name, _ := e.Named.Get(settings.ApplicationName); strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf }) {
		profile, err := unnamed()
		if err != nil {
			return err
		}
		e.Named = e.Named.With(settings.ApplicationName, settings.StoredName(name, profile.Version, profile.Params))
	}
	return nil
}

func (e *Env) nameLiteral(name string) string {
	return settings.NameLiteral(name, e.Param("server_encoding"))
}

// resetsNameWithin reports whether a statement may reset the name other than by a command of its own.
func resetsNameWithin(summary *classify.Summary, f *plain.State) bool {
	return slices.ContainsFunc(f.Defaults, func(d plain.Default) bool { return covers(d, settings.ApplicationName) }) &&
		(f.Kinds.Has(plain.RunsCode) || !summary.Has(classify.ResetName, classify.ResetAll, classify.DiscardAll))
}

// SetsName reports whether statements may set the name. By set_config that is a reset, if the value turns out NULL.
func SetsName(f *plain.State) bool {
	return slices.Contains(f.Settings, settings.ApplicationName) || slices.Contains(f.Locals, settings.ApplicationName)
}

// NoteNameReset takes the verdict on a statement that is about to run.
func (e *Env) NoteNameReset(summary *classify.Summary, f *plain.State) {
	e.ResetsName = e.ResetsName || resetsNameWithin(summary, f) && e.Named != settings.Set{}
}

// NamingSQL returns the statement that must follow a command, or "". It takes no snapshot.
func (e *Env) NamingSQL(c *classify.Command) string {
	name, named := e.Named.Get(settings.ApplicationName)
	switch {
	case !named || c.Verb != classify.ResetAll && c.Verb != classify.ResetName:
		return ""
	case c.Local:
		return "SET LOCAL application_name = " + e.nameLiteral(name)
	}
	return "SET application_name = " + e.nameLiteral(name)
}

// RestoreName is for the resets that no statement can follow at once: DISCARD ALL, and those inside a query.
// ran says that the transaction has run a query, a write or a call.
func (e *Env) RestoreName(line *relay.Line, defaults Defaults, f *plain.State, ran bool) error {
	name, named := e.Named.Get(settings.ApplicationName)
	resets := func(local bool) bool {
		return slices.ContainsFunc(f.Defaults, func(d plain.Default) bool { return covers(d, settings.ApplicationName) && d.Local == local })
	}
	spelt, now := resets(false) || resets(true), line.Conn.Param(settings.ApplicationName)
	if due := spelt && now != name || (spelt || ran && SetsName(f)) && now == defaults.Name; !named || !due {
		return nil
	}
	lasts := resets(false) || line.Txn.Idle()
	rows, err := ask(line, fmt.Sprintf(`SELECT pg_catalog.set_config(name, %s, %t) FROM pg_catalog.pg_show_all_settings()
WHERE pg_catalog.texteq(name, 'application_name') AND pg_catalog.textne(source, 'session')`, e.nameLiteral(name), !lasts))
	e.ResetsName = e.ResetsName || ran && len(rows) > 0
	return err
}
