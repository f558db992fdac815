package plan

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Clients' search paths and custom settings divide their rows only where the insert could read them.
// Both tests err towards saying that it could.

// callsTimed reports whether a user's function may read the word "now" in a value.
func (b *builder) callsTimed() bool {
	return slices.ContainsFunc(b.Names.Functions, catalog.Function.Timed)
}

// noteSettings sets ReadsSettings and ReadsPath.
func (b *builder) noteSettings() {
	showsPath := func(e catalog.Expression) bool { return e.ShowsPath }
	for _, f := range b.Names.Functions {
		b.plan.ReadsSettings = b.plan.ReadsSettings || readsSettings(f)
	}
	for _, t := range b.Names.Types { // an extension's input function may read its own settings
		b.plan.ReadsSettings = b.plan.ReadsSettings || t.OID >= catalog.FirstUserOID && t.Kind == catalog.KindBase && t.Element == 0
		b.plan.ReadsPath = b.plan.ReadsPath || strings.HasPrefix(t.SQL, `pg_catalog."reg`) || slices.ContainsFunc(t.Rules, showsPath)
	}
	b.plan.ReadsPath = b.plan.ReadsPath || b.plan.ReadsSettings || b.plan.Code != nil ||
		slices.ContainsFunc(b.Names.Functions, func(f catalog.Function) bool { return f.Name == "current_schema" }) ||
		slices.ContainsFunc(b.Table.Expressions, showsPath)
}

func readsSettings(f catalog.Function) bool {
	if f.Work == nil {
		return f.Name == "current_setting" || !f.BuiltIn
	}
	return f.Work.Has(plain.ReadsCustom|plain.OwnTypes) || slices.ContainsFunc(f.Work.Calls, func(call plain.Call) bool { return !call.BuiltIn })
}

func (b *builder) temporalOID(oid uint32) bool {
	t := b.Names.Types[oid]
	return oid == timestamptzOID || t != nil && (b.temporal(t) || b.innermost(t).Kind == catalog.KindComposite)
}
