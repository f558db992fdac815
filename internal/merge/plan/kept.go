package plan

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
)

// vetKept refuses what a backend keeps until it closes, however it has changed. Only sessions follow that.
func (b *builder) vetKept() {
	for _, f := range b.Names.Functions {
		if f.Extension == "postgis" && f.Name == "st_transform" {
			b.note(refuse("Transform the value beforehand.", "it calls ST_Transform, whose projections a backend keeps"))
		}
		keeps := func(e catalog.Expression) bool {
			return f.Inlined && slices.Contains(decimal(e.Calls), f.Asked) || f.Volatility == catalog.Immutable && slices.Contains(decimal(e.Folded), f.Asked)
		}
		for _, e := range b.Table.Expressions {
			if f.Coded && keeps(e) && (strings.HasPrefix(e.Place, "index ") || e.Place == "the partition key") {
				b.note(refuse("Write the function in PL/pgSQL, or its expression in its place.", "%s calls function %s, whose body a backend keeps", e.Place, f.Name))
			}
		}
		keepsOrDrops := func(e catalog.Expression) bool {
			return keeps(e) || e.Null && slices.Contains(decimal(e.Calls), f.Asked)
		}
		foldsZone := func(e catalog.Expression) bool {
			return slices.Contains(e.Folded, f.OID) && mayReadZone(&f)
		}
		for _, t := range b.Names.Types {
			if slices.ContainsFunc(t.Rules, foldsZone) {
				b.note(refuse("Write the result in its place.", "a domain's check calls function %s on constants, and a backend keeps the result for all time zones", f.Name))
				break
			}
			if f.Coded && slices.ContainsFunc(t.Rules, keepsOrDrops) {
				b.note(refuse("Write the function's expression in its place.", "a domain's check calls function %s, whose body a backend keeps", f.Name))
				break
			}
		}
	}
}

// mayReadZone reports whether f is immutable and built in, and still may, as age() and AT TIME ZONE do. No comparison does.
func mayReadZone(f *catalog.Function) bool {
	zoned := func(oid uint32) bool { return oid == timestamptzOID || oid == pgtype.TimetzOID }
	return f.BuiltIn && f.Volatility == catalog.Immutable && slices.ContainsFunc(f.Types, zoned) && f.Types[0] != pgtype.BoolOID
}
