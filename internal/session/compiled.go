package session

import (
	"context"
	"slices"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/hint"
	"pgcarpool/internal/upstream/pool"
)

// A backend compiles a PL/pgSQL function when it first runs it, and no reset makes it do so again. What it has then
// looked up must hold for each later client: two settings, and the types of the variables.

var compileSettings = []string{"plpgsql.variable_conflict", "plpgsql.print_strict_params"}

// describeSettings returns the client's values of some settings, in a text that is never empty.
func (s *session) describeSettings(names ...string) (text string) {
	for _, name := range names {
		value, _ := s.settings.Get(name)
		text += value + "\x00"
	}
	return text
}

func namesCompileSetting(state *classify.State) bool {
	return slices.ContainsFunc(compileSettings, func(name string) bool {
		return slices.Contains(state.Settings, name) || slices.Contains(state.Locals, name)
	})
}

// compilesAlike reports whether all that the backend may have compiled is as the client would have it.
func (s *session) compilesAlike(ctx context.Context, held *pool.Lease, n need) bool {
	kept, own := &held.Conn.Compiled, s.describeSettings(compileSettings...)
	if kept.Settings == "" {
		kept.Settings = own
		return true
	}
	if n.first != nil && namesCompileSetting(&s.summaryOf(n.first).State) || kept.Settings != own {
		return false
	}
	if kept.Types == "" {
		return true
	}
	if kept.Path != s.describeSettings(searchPath, roleSetting, userSetting) || !held.Lapsed(ctx) {
		return false
	}
	types, err := hint.TypesVersion(s.askCatalog, kept.Types)
	return err == nil && types == kept.Types
}

// mayKeepCompiled reports whether a scrubbed backend can serve again, for all that it has compiled. One that has looked up
// a type which DDL could replace is kept only if its login can open no other, and then only until such DDL.
func (s *session) mayKeepCompiled() bool {
	l, kept := s.link, &s.link.conn.Compiled
	if kept.Settings != s.describeSettings(compileSettings...) || namesCompileSetting(&l.footprint.State) || namesCompileSetting(&l.earlier.State) {
		return false
	}
	if !s.lease.KeptTypes && !l.reach.Effects.Has(classify.KeepsTypes) || kept.Types != "" {
		return true
	}
	if l.reach.Effects.Has(classify.ChangesSchema) || !l.earlier.Empty() || !s.lease.Lapsed(s.ctx) {
		return false
	}
	var err error
	kept.Path = s.describeSettings(searchPath, roleSetting, userSetting)
	kept.Types, err = hint.TypesVersion(s.askCatalog, "")
	return err == nil
}
