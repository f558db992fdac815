package session

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A backend never forgets the name of a custom setting. So it suits a client that lacks the name only if that is sure to
// make it before anything can read it.

// isNewCustom reports whether a name is that of a custom setting which the client has not had.
func (e *environment) isNewCustom(name string) bool { return settings.IsCustom(name) && !e.knows(name) }

var foreignSetting = &plain.Verdict{Level: plain.Owner, Cause: plain.Cause{Object: "the session", Why: "has a setting with a name beyond ASCII, in an encoding other than UTF8"}}

// noteForeignNames is for a client that has left UTF8, in which its settings' names were proved and are kept.
func (s *session) noteForeignNames() {
	l := s.link
	if settings.FindParam(l.Conn.Params(), "client_encoding") == "UTF8" {
		return
	}
	names := slices.Concat(l.work.reach.Settings, l.work.reach.Locals)
	for name := range s.env.settings.All() {
		names = append(names, name)
	}
	if slices.ContainsFunc(names, func(name string) bool { return !sqltext.IsASCII([]byte(name)) }) {
		s.noteOwner(foreignSetting)
	}
}

// presumed is the new custom settings that a lease's first commands are sure to make, for each that has yet to succeed.
type presumed [][]string

// presume returns the settings by which a request asks for a backend, given the verdict on its first statement.
func (s *session) presume(n need, first *plain.Verdict) (want settings.Set, p presumed) {
	want = s.env.settings
	makes := slices.ContainsFunc(first.Settings, s.env.isNewCustom) || slices.ContainsFunc(first.Locals, s.env.isNewCustom)
	if !makes || n.overtaken {
		return want, nil
	}
	if first.Kinds.Has(plain.RunsCode) { // which may have been replaced
		if _, err := s.catalog.Refresh(s.aside(), s.leasedAt, []*plain.Verdict{first}); err != nil {
			return want, nil
		}
		first = s.resolve(n.first, n.params)
	}
	for _, names := range n.first.Claim.LeadingCustoms(first, n.params) {
		names = slices.DeleteFunc(names, s.env.knows)
		for _, name := range names {
			want = want.With(name, "")
		}
		p = append(p, names)
	}
	return want, p
}

// advance follows a command that has succeeded.
func (p presumed) advance() presumed {
	for i := 1; i < len(p); i++ {
		p[i] = slices.DeleteFunc(p[i], func(name string) bool { return slices.Contains(p[0], name) })
	}
	return p[1:]
}

// withdraw returns the settings that were read back, less the names that are there only by another client's doing.
func (p presumed) withdraw(values settings.Set) settings.Set {
	for _, name := range slices.Concat(p...) {
		if value, _ := values.Get(name); value == settings.Unset || value == "" {
			values = values.Without(name)
		}
	}
	return values
}
