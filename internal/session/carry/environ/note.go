package environ

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// NoteAssigned follows a statement that is about to run. One that may as well set a name as leave it is taken to set it, unless its value is then empty.
func (e *Env) NoteAssigned(summary *classify.Summary, f *plain.State) {
	if rollsBack(summary) {
		e.assigned = e.Valued
		return
	}
	for name := range e.assigned.All() {
		if resetsForSession(f, name) {
			e.assigned = e.assigned.Without(name)
		}
	}
	for _, name := range f.Settings {
		if onlyResets := summary.Count == 1 && !summary.Runs && resetsForSession(f, name); settings.IsCustom(name) && !onlyResets {
			mark := ""
			if resetsForSession(f, name) || f.Kinds.Has(plain.MayReset|plain.RunsCode) {
				mark = settings.Unset
			}
			e.assigned = e.assigned.With(name, mark)
		}
	}
}

func rollsBack(summary *classify.Summary) bool {
	return summary.Has(classify.Rollback, classify.RollbackTo) && (summary.Count == 1 || !summary.Has(classify.Commit))
}

func resetsForSession(f *plain.State, name string) bool {
	return slices.ContainsFunc(f.Defaults, func(d plain.Default) bool { return covers(d, name) && !d.Local })
}

// covers reports whether d resets the setting of this lower-case name.
func covers(d plain.Default, name string) bool {
	return d.Name == name || d.Name == "" && name != settings.Role && name != settings.SessionAuthorization
}

// IsPristine reports whether RESET ALL would change nothing, nor DISCARD ALL if that is meant.
func (e *Env) IsPristine(discards bool) bool {
	first := e.withLent(e.Named)
	return e.overrides == settings.Set{} && (e.Valued == first || !discards && e.Valued.Without(settings.Role).Without(settings.SessionAuthorization) == first)
}

// Less returns the settings less those that a statement resets for the session, but for application_name.
func (e *Env) Less(f *plain.State) settings.Set {
	left := e.Settings
	for name := range e.Settings.All() {
		if name != settings.ApplicationName && resetsForSession(f, name) {
			left = left.Without(name)
		}
	}
	return left
}
