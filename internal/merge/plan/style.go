package plan

import (
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A statement runs under its rows' TimeZone, DateStyle and IntervalStyle, unless these whitelists show that it works alike under all.
// IMMUTABLE alone does not: age() and JSON paths read the zone. What they leave out costs a statement for each style, and no answer.

const anyEnumOID = 3500

// plainTypes can hold no time, and are read and written alike.
var plainTypes = []uint32{
	pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID, pgtype.NumericOID,
	pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID, pgtype.ByteaOID, pgtype.UUIDOID, pgtype.JSONOID, pgtype.JSONBOID,
	pgtype.InetOID, pgtype.CIDROID, anyEnumOID,
}

// plainFunctions are the built-in ones that work alike though they are not immutable, or take other types.
var plainFunctions = regexp.MustCompile(`^(nextval|now|clock_timestamp|gen_random_uuid|uuidv4|random|array_length|cardinality|` +
	`(date|timestamp|timestamptz|interval)_(eq|ne|lt|le|gt|ge))$`)

// noteStyle sets all that the plan says of styles.
func (b *builder) noteStyle() {
	p := &b.plan
	p.StoresAlike = b.storesAlike()
	p.ComputesAlike = p.StoresAlike && b.computesAlike()
	p.FollowsStyle = p.StoresAlike && b.followsStyle()
}

// isWrittenAlike relies on all styles that share a plan writing dates as ISO does.
func (b *builder) isWrittenAlike(oid uint32) bool {
	return b.isPlain(oid) || oid == pgtype.DateOID || oid == pgtype.TimestampOID
}

func (b *builder) isPlain(oid uint32) bool {
	if t := b.Names.Types[oid]; t != nil {
		t = b.innermost(t)
		return t.Labels != nil || slices.Contains(plainTypes, t.OID)
	}
	return slices.Contains(plainTypes, oid)
}

// storesAlike reports whether nothing reads a style between a row's listed values and its commit.
func (b *builder) storesAlike() bool {
	t := b.Table
	if b.plan.Code != nil || b.plan.ReadsSettings || len(t.Extensions) > 0 || t.UnlistedKeys ||
		slices.ContainsFunc(t.ForeignKeys, func(k catalog.ForeignKey) bool { return !k.Alike }) {
		return false
	}
	run := b.rules()
	for _, c := range b.row {
		if def := t.Default(c.Column); def != nil && !c.listed && !b.plan.Keyed() {
			run = append(run, def)
		}
	}
	return !slices.ContainsFunc(run, func(e *catalog.Expression) bool { return !b.runsAlike(e) })
}

func (b *builder) runsAlike(e *catalog.Expression) bool {
	return !e.Intricate && !e.Clock && b.callsOnly(e, b.worksAlike)
}

func (b *builder) callsOnly(e *catalog.Expression, allowed func(*catalog.Function) bool) bool {
	return !slices.ContainsFunc(e.Calls, func(oid uint32) bool {
		return !slices.ContainsFunc(b.Names.Functions, func(f catalog.Function) bool { return f.OID == oid && allowed(&f) })
	})
}

func (b *builder) worksAlike(f *catalog.Function) bool {
	rounds := (f.Name == "timestamp" || f.Name == "timestamptz") && slices.Equal(f.Types[1:], []uint32{f.Types[0], pgtype.Int4OID})
	timeless := f.Volatility == catalog.Immutable && !slices.ContainsFunc(f.Types, func(oid uint32) bool { return !b.isPlain(oid) })
	return f.BuiltIn && (rounds || timeless || plainFunctions.MatchString(f.Name))
}

// computesAlike reports the same of the statement's own text, RETURNING aside.
func (b *builder) computesAlike() bool {
	p := &b.plan
	return p.with == "" && p.lookup == "" && !slices.ContainsFunc(b.row, b.mayReadStyle) && b.hasPlainClause((*column).takesInstant)
}

// hasPlainClause reports whether any conflict clause reads no style, but for the values of SET that are allowed.
func (b *builder) hasPlainClause(allowed func(c *column, sql string) bool) bool {
	conflict := b.Insert.Conflict
	if conflict == nil {
		return true
	} else if strings.Contains(b.plan.arbiter, "'") || conflict.Columns == nil && conflict.Constraint == "" && len(conflict.Target.Columns) > 0 {
		return false
	}
	for _, a := range conflict.Set {
		c := b.columns[a.Column]
		_, direct := b.assignedSlots[c.Name]
		if !direct && c.set != "EXCLUDED."+sqltext.QuoteIdent(c.Name) && b.excluded(a.Value.Column) != c && !allowed(c, c.set) &&
			(!b.isPlain(c.Type) || !b.isPlainText(a.Value)) {
			return false
		}
	}
	return conflict.Where == nil || b.isPlainText(*conflict.Where)
}

// mayReadStyle reports whether the statement's text for a column may.
func (b *builder) mayReadStyle(c *column) bool {
	return c.listed && !c.direct && !c.drawn && !c.takesInstant(c.sql) && (c.given == nil || !b.isPlain(c.Type) || !b.isPlainText(*c.given))
}

// takesInstant reports whether sql is the row's time, and c keeps that as it is.
func (c *column) takesInstant(sql string) bool { return sql == rowTime && c.Type == timestamptzOID }

// isPlainText reports whether a client's expression has only parameters and columns of plainTypes, with no call or string.
// No operator makes a time of those.
func (b *builder) isPlainText(e sqltext.Expr) bool {
	unknown := func(ref sqltext.ColumnRef) bool { return b.columns[ref.Name] == nil }
	return !e.Default && len(e.Funcs)+len(e.Sourced) == 0 && !e.LooksUp() && !strings.Contains(e.SQL(slotSQL), "'") &&
		!slices.ContainsFunc(e.Columns, unknown) && !slices.ContainsFunc(b.typesIn(e), func(oid uint32) bool { return !b.isPlain(oid) })
}

// codeHoldsStyle looks at all functions that the table and the statement name, whether or not a row runs them.
func (b *builder) codeHoldsStyle() bool {
	holds := func(work *plain.Work) bool {
		return work == nil || work.Refusal.Why != "" || work.Has(plain.HoldsStyle)
	}
	for _, source := range b.Names.Sources {
		if holds(source.Work) {
			return true
		}
	}
	return slices.ContainsFunc(b.Names.Functions, func(f catalog.Function) bool { return f.Coded && holds(f.Work) })
}
