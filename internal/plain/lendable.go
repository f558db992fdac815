package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// blindToOrigins is what a statement may do without learning whether a setting came with the login, and without keeping its backend.
const blindToOrigins = Settings | Statements | Releases | Plans | Draws | DrawsAny | DrawsComputed | ReadsDraws | KeepsTypes | KeepsPath | KeepsStyle | Writes | Relaxes | Applies |
	Lowers | Skips | SkipsWithin | SkipsAfterWrite | RunsCode | Notifies | Projects | ShowsCustom | TimesStatement

// IsBlindToOrigins reports whether the statement does only that, but for the Defaults that it spells. A domain's check could come and go unseen.
func (v *Verdict) IsBlindToOrigins() bool {
	return v.Level != Owner && v.Kinds&^blindToOrigins == 0 && len(v.Domains) == 0 && !v.strays
}

// strays reports whether DDL could lead the statement's code elsewhere for a moment, and leave no trace: by a cast of one of the database's
// own types, or by a relation whose lock a handler gives up.
func (w *walk) strays() bool {
	isType := func(key catalog.Key) bool { return w.objects[key] != nil && len(w.objects[key].types) > 0 }
	return w.Kinds.Has(RunsCode) && (slices.ContainsFunc(w.holding.types, isType) || w.opening.reads && w.Kinds.Has(steers))
}

// SchemasNamed returns those that the statement and its code spell, or put on the search path.
func (v *Verdict) SchemasNamed() []string {
	schemas := slices.DeleteFunc(slices.Clone(v.Schemas), func(name string) bool { return name == Unknown })
	for _, o := range v.objects {
		if o.key.Schema != "" {
			include(&schemas, o.key.Schema)
		}
	}
	return schemas
}
