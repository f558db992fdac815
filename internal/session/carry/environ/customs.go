package environ

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A backend never forgets the name of a custom setting. So it suits a client that lacks the name only if that is sure to
// make it before anything can read it.

// IsNewCustom reports whether a name is that of a custom setting which the client has not had.
func (e *Env) IsNewCustom(name string) bool { return settings.IsCustom(name) && !e.Knows(name) }

// Presumed is the new custom settings that a lease's first commands are sure to make, for each that has yet to succeed.
type Presumed [][]string

// Advance follows a command that has succeeded.
func (p Presumed) Advance() Presumed {
	for i := 1; i < len(p); i++ {
		p[i] = slices.DeleteFunc(p[i], func(name string) bool { return slices.Contains(p[0], name) })
	}
	return p[1:]
}

// withdraw returns the settings that were read back, less the names that are there only by another client's doing.
func (p Presumed) withdraw(values settings.Set) settings.Set {
	for _, name := range slices.Concat(p...) {
		if value, _ := values.Get(name); value == settings.Unset || value == "" {
			values = values.Without(name)
		}
	}
	return values
}

// MakesCustom reports whether statements may make a custom setting that the client has not had.
func (e *Env) MakesCustom(f *plain.State) bool {
	return slices.ContainsFunc(f.Settings, e.IsNewCustom) || slices.ContainsFunc(f.Locals, e.IsNewCustom)
}

// Presume takes the custom settings that each of a request's first commands is sure to make. It returns the settings by which
// that request asks for a backend.
func (e *Env) Presume(leading [][]string) (want settings.Set, p Presumed) {
	want = e.Settings
	for _, names := range leading {
		names = slices.DeleteFunc(names, e.Knows)
		for _, name := range names {
			want = want.With(name, "")
		}
		p = append(p, names)
	}
	return want, p
}

// IsRefusedByLibrary reports whether a backend may have refused the client's settings only since it has loaded a library.
// Until then, a setting with its prefix takes any name and value.
func (e *Env) IsRefusedByLibrary(refusal *wire.Error) bool {
	const reservedName, invalidValue = "42602", "22023"
	for name := range e.Valued.All() {
		if refusal.Code == invalidValue && settings.IsCustom(name) && strings.Contains(refusal.Message, name) {
			return true
		}
	}
	return refusal.Code == reservedName
}

// HasForeignName reports whether the client has, or statements may make, a setting whose name is beyond ASCII.
func (e *Env) HasForeignName(f *plain.State) bool {
	names := slices.Concat(f.Settings, f.Locals)
	for name := range e.Settings.All() {
		names = append(names, name)
	}
	return slices.ContainsFunc(names, IsForeign)
}

// IsForeign reports whether a name has a character beyond ASCII.
func IsForeign(name string) bool { return !sqltext.IsASCII([]byte(name)) }
