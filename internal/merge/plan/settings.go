package plan

import (
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Clients' time zones and custom settings divide their rows only where the insert could read them.
// Both tests err towards saying that it could.

// callsTimed reports whether a user's function may read the word "now" in a value.
func (b *builder) callsTimed() bool {
	return slices.ContainsFunc(b.Names.Functions, catalog.Function.Timed)
}

// noteSettings sets ReadsSettings and ReadsPath.
func (b *builder) noteSettings() {
	showsPath := func(e catalog.Expression) bool { return e.Schema || e.Zoned } // Zoned for a regclass as text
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

var comparisons = []string{"=", "<>", "<", ">", "<=", ">="}

// zoned reports whether TimeZone could change a client's expression, which goes into target if that is not nil.
func (b *builder) zoned(e sqltext.Expr, target *column) bool {
	var types []uint32
	for _, f := range e.Funcs {
		shifted := f.Name == "uuidv7" && len(e.Params) > 0 // see Function.Zoneless
		if shifted || !b.hasEffect(catalog.Clock, f.Name) && !b.hasEffect(catalog.Fresh, f.Name) {
			return true
		}
	}
	if sql, n := sqltext.ReplaceClock(e.SQL(func(int) string { return "" }), rowTime); n > 0 {
		if strings.Contains(sql, rowTime+"::") {
			return true
		}
		types = append(types, timestamptzOID)
	}
	for _, f := range e.Funcs {
		if f.Name == "clock_timestamp" {
			types = append(types, timestamptzOID)
		}
	}
	for _, n := range e.Params {
		types = append(types, b.Params[n-1])
	}
	for _, name := range catalog.TypeNames(e) {
		types = append(types, b.Names.TypeNames[name])
	}
	for _, ref := range e.Columns {
		if c := b.columns[ref.Name]; c != nil {
			types = append(types, c.Type)
		} else if ref.Name == "*" && e.Column == nil {
			return true
		}
	}
	if target != nil {
		types = append(types, target.Type)
	}
	types = slices.DeleteFunc(types, func(oid uint32) bool { return oid == 0 })
	if !slices.ContainsFunc(types, b.temporalOID) {
		return false
	}
	// Times of one type may be copied and compared.
	computes := slices.ContainsFunc(e.Operators, func(op string) bool { return !slices.Contains(comparisons, op) })
	return computes || slices.ContainsFunc(types, func(oid uint32) bool { return oid != types[0] })
}

// storedZoned is zoned for an expression of the table.
func (b *builder) storedZoned(e *catalog.Expression) bool {
	for _, f := range b.Names.Functions {
		if oid, _ := strconv.ParseUint(f.Asked, 10, 32); !f.Zoneless() && slices.Contains(e.Calls, uint32(oid)) {
			return true
		}
	}
	return e.Clock || e.Zoned
}

func (b *builder) temporalOID(oid uint32) bool {
	t := b.Names.Types[oid]
	return oid == timestamptzOID || t != nil && (b.temporal(t) || b.innermost(t).Kind == catalog.KindComposite)
}
