package plan

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Alone, the server plans a statement with its values, and computes whatever it can from them. So it
// refuses SET n = 1/$2 for a zero although there is no conflict, and likewise a branch that is not taken.
// A plan's statements are prepared without values. They therefore compute each such part for every row, as a
// witness. If a witness fails, the row runs alone, so one that the server would have left out costs only time.

// addWitnesses adds those of an expression that goes into target, if that is not nil. slot writes a parameter.
func (b *builder) addWitnesses(e sqltext.Expr, target *column, slot func(param int) string) error {
	for _, part := range e.Constants {
		if len(part.Sequences) > 0 {
			return refuse("Draw the value by itself, in VALUES.", "nextval is called where it may be left out")
		}
		sql, _ := b.withRowTime(part.SQL(slot))
		bare := part.Plain != nil && !slices.ContainsFunc(b.castTypes(part.Plain.Casts), func(t uint32) bool { return t != b.Params[part.Plain.Param-1] })
		switch {
		case part.Result && target != nil && target.base.Usable && (!bare || !b.holdsAny(target, b.Params[part.Plain.Param-1])):
			b.witnessAssignment(target, sql)
		case !bare:
			b.plan.witnesses = append(b.plan.witnesses, sql)
		}
		b.addConversions(e, part, sql)
	}
	return nil
}

// addConversions adds witnesses for the implicit casts that could be applied to a part of e, and fail.
func (b *builder) addConversions(e sqltext.Expr, part sqltext.Constant, sql string) {
	if len(part.Params) == len(e.Params) && part.SQL(slotSQL) == e.SQL(slotSQL) {
		return // the whole has no neighbours
	}
	own, around := b.typesIn(part.Expr), b.typesIn(e)
	if slices.ContainsFunc(b.Names.Conversions, func(c catalog.Conversion) bool { return b.mayConvert(c, part.Expr, e) }) {
		b.note(refuse("Write the cast out, or send the value with the type that is wanted.", "an implicit cast of the database's own may be applied to a value that a row may not need"))
	}
	if len(e.Funcs) > 0 || slices.Contains(e.Operators, "^") || slices.Contains(around, pgtype.IntervalOID) || slices.Contains(around, moneyOID) {
		around = append(around, pgtype.Float8OID, timestamptzOID) // which many functions take or give
	}
	for _, cast := range narrowing {
		if slices.Contains(own, cast.from) && slices.Contains(around, cast.to) {
			// Only the server knows the part's type. By way of text, the cast is valid for any.
			b.plan.witnesses = append(b.plan.witnesses, fmt.Sprintf(
				"CASE WHEN pg_catalog.pg_typeof(%[1]s) OPERATOR(pg_catalog.=) '%[2]d'::pg_catalog.regtype THEN (%[1]s)::pg_catalog.text::pg_catalog.%[3]s END",
				sql, cast.from, cast.toName))
		}
	}
}

// mayConvert reports whether the server may apply a cast to a part of e. Only it knows what a call takes or gives.
func (b *builder) mayConvert(c catalog.Conversion, part, e sqltext.Expr) bool {
	computes := func(e sqltext.Expr) bool {
		return len(e.Funcs) > 0 || slices.ContainsFunc(e.Operators, func(name string) bool { return !slices.Contains(comparisons, name) })
	}
	isFrom := func(oid uint32) bool { return oid == c.From || b.innermost(b.Names.Types[oid]).OID == c.From }
	isTo := func(oid uint32) bool {
		return b.Names.Types[oid].Category == c.To || b.innermost(b.Names.Types[oid]).Category == c.To
	}
	own := b.typesIn(part)
	if part.Plain != nil && len(part.Plain.Casts) > 0 { // it has the last of its types
		own = own[len(own)-1:]
	}
	unseen := computes(e) || e.LooksUp() || len(e.Sourced) > 0
	return (computes(part) && c.From < catalog.FirstUserOID || slices.ContainsFunc(own, isFrom)) && (unseen || slices.ContainsFunc(b.typesIn(e), isTo))
}

const moneyOID = 790

// narrowing lists the implicit casts that can fail.
var narrowing = []struct {
	from, to uint32
	toName   string
}{
	{pgtype.NumericOID, pgtype.Float4OID, "float4"}, {pgtype.NumericOID, pgtype.Float8OID, "float8"},
	{pgtype.DateOID, pgtype.TimestampOID, "timestamp"}, {pgtype.DateOID, timestamptzOID, "timestamptz"},
	{pgtype.TimestampOID, timestamptzOID, "timestamptz"}, {pgtype.Int8OID, pgtype.OIDOID, "int8::pg_catalog.oid"},
	{pgtype.Macaddr8OID, pgtype.MacaddrOID, "macaddr8::pg_catalog.macaddr"},
}

// typesIn lists the types, under any domains, of e's parameters, casts and columns.
func (b *builder) typesIn(e sqltext.Expr) (types []uint32) {
	for _, n := range e.Params {
		types = append(types, b.baseOf(b.Params[n-1], -1).OID)
	}
	for _, name := range catalog.TypeNames(e) {
		if oid := b.Names.TypeNames[name]; oid != 0 {
			types = append(types, b.baseOf(oid, -1).OID)
		}
	}
	for _, ref := range e.Columns {
		if c := b.columns[ref.Name]; c != nil {
			types = append(types, c.base.OID)
		}
	}
	return types
}

// holdsAny reports whether c takes every value of a type.
func (b *builder) holdsAny(c *column, oid uint32) bool { return c.Type == oid && c.base.modifier < 0 }

// lengthChecks are the functions that an assignment calls, where a cast would cut the value without an error.
var lengthChecks = map[uint32]string{
	pgtype.VarcharOID: `pg_catalog."varchar"`, pgtype.BPCharOID: "pg_catalog.bpchar",
	pgtype.BitOID: `pg_catalog."bit"`, pgtype.VarbitOID: "pg_catalog.varbit",
}

// witnessAssignment adds the witness for assigning sql to c. No function tests the lengths of an array's elements.
func (b *builder) witnessAssignment(c *column, sql string) {
	if c.base.Element != 0 {
		if element := b.baseOf(c.base.Element, c.base.modifier); element.modifier >= 0 && lengthChecks[b.innermost(element.Type).OID] != "" {
			b.note(refuse("Assign its EXCLUDED value, or give its elements no length.", "column %s is an array whose elements have a length, and a row may not be written", c.Name))
		}
	}
	b.plan.witnesses = append(b.plan.witnesses, c.assigned(sql))
}

// assigned returns an expression that fails if assigning sql to c would.
func (c *column) assigned(sql string) string {
	if check := lengthChecks[c.base.OID]; check != "" && c.base.modifier >= 0 {
		sql = fmt.Sprintf("%s((%s)::%s, %d, false)", check, sql, c.base.SQL, c.base.modifier)
	}
	return fmt.Sprintf("(%s)::%s", sql, c.TypeSQL)
}
