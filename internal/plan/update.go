package plan

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/value"
)

// defaultCollation is the OID of the database's own collation.
const defaultCollation = 100

// Patterns for canonical SQL in which each parameter is a lone $.
const (
	columnPattern = `"?\w+"? ?\. ?"?\w+"?`
	paramPattern  = `\$( ?:: ?\w+)?`
)

var (
	onlyColumn = regexp.MustCompile(`^` + columnPattern + `$`)
	// Alone, the server computes whatever has only parameters and constants before
	// it looks for a conflict, and may fail there. These forms have no such part.
	besideColumn = regexp.MustCompile(strings.NewReplacer("C", columnPattern, "P", paramPattern, "O", ` ?[-+*<>=|!]+ ?`).Replace(
		`^(\( ?)?(COP|POC|(?i:greatest|least|coalesce) ?\( ?(C ?, ?P|P ?, ?C) ?\))( ?\))?$`))
	// It reduces this one to the parameter, and assigns that to the column.
	firstOfCoalesce = regexp.MustCompile(`(?i:coalesce) ?\( ?\$`)
)

// updateAction writes what follows DO UPDATE SET.
func (b *builder) updateAction() (string, error) {
	var items []string
	for _, a := range b.Insert.Conflict.Set {
		c := b.columns[a.Column]
		if c == nil {
			return "", refuse("Name the table's columns.", "%s is not a column", a.Column)
		}
		if err := b.vetAssignment(c, a.Value); err != nil {
			return "", err
		}
		sql, err := b.withExcluded(a.Value, c)
		if err != nil {
			return "", err
		}
		items = append(items, sqltext.QuoteIdent(a.Column)+" = "+sql)
	}
	action := strings.Join(items, ", ")
	if where := b.Insert.Conflict.Where; where != nil {
		sql, err := b.withExcluded(*where, nil)
		return action + " WHERE " + sql, err
	}
	return action, nil
}

func (b *builder) vetAssignment(c *column, e sqltext.Expr) error {
	if e.Default {
		if c.Identity != "" {
			return refuse("Draw the value in VALUES.", "the upsert draws a new value for column %s", c.Name)
		}
		if def := b.Table.Default(c.Column); def != nil {
			if _, err := b.vetStored(def, 0); err != nil {
				return err
			}
		}
	}
	// The no-op upsert sets a key column to itself.
	unchanged := slices.Contains(b.Insert.Conflict.Columns, c.Name) && len(e.Columns) == 1 && e.Columns[0].Name == c.Name &&
		len(e.Params) == 0 && onlyColumn.MatchString(e.SQL(nil)) && (e.Columns[0].Table != "excluded" || b.equalIsSame(c))
	if c.Referenced && !unchanged {
		return refuse("Leave that column out of SET.", "the upsert changes column %s, to which a foreign key points", c.Name)
	}
	return nil
}

// sameIfEqual lists types whose equal values have the same bytes, unlike 1.0 and 1.00, or citext.
var sameIfEqual = []uint32{
	pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.ByteaOID,
	pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
}

// equalIsSame reports whether a key finds two of c's values equal only if a foreign key's action sees no change between them.
func (b *builder) equalIsSame(c *column) bool {
	ownEquality := func(k catalog.Key) bool { return !k.Plain && slices.Contains(k.Columns, c.Name) }
	return slices.Contains(sameIfEqual, c.base.OID) && c.collatesByDefault() && !slices.ContainsFunc(b.Table.Keys, ownEquality)
}

func (c *column) collatesByDefault() bool { return c.Collation == 0 || c.Collation == defaultCollation }

// withExcluded writes an expression of DO UPDATE. It cannot see the batch's
// arrays, so each parameter must be a value of the row itself, which it reads
// from EXCLUDED. target is the column being set, or nil in WHERE.
func (b *builder) withExcluded(e sqltext.Expr, target *column) (sql string, err error) {
	if e.Plain != nil && target != nil && target.direct {
		own := target.given.Plain
		if slices.Equal(b.castTypes(own.Casts), b.castTypes(e.Plain.Casts)) && b.sameValue(own.Param, e.Plain.Param) {
			return "EXCLUDED." + sqltext.QuoteIdent(target.Name), nil
		}
	}
	if len(e.Params) > 0 && !b.cannotFailEarly(e, target) {
		return "", refuse("Use EXCLUDED.column.", "DO UPDATE computes with a parameter")
	}
	sql = e.SQL(func(param int) string {
		c := target
		for _, other := range b.row {
			if other.direct && other.given.Plain.Param == param && b.keepsValue(other) {
				c = other
			}
		}
		if c == nil || !c.direct || !b.keepsValue(c) || !b.sameValue(c.given.Plain.Param, param) {
			err = refuse("Use EXCLUDED.column.", "DO UPDATE has a parameter that is not one of the row's own values")
			return ""
		}
		return fmt.Sprintf("(EXCLUDED.%s::%s)", sqltext.QuoteIdent(c.Name), b.Names.Types[b.Params[param-1]].SQL)
	})
	return sql, err
}

// cannotFailEarly reports whether an expression only hands its parameter to a column or sets it beside one.
func (b *builder) cannotFailEarly(e sqltext.Expr, target *column) bool {
	own := b.Params[e.Params[0]-1]
	if slices.ContainsFunc(b.castTypes(e.Types), func(t uint32) bool { return t != own }) {
		return false
	}
	fits := target != nil && target.Type == own && target.base.modifier < 0
	if e.Plain != nil {
		return fits
	}
	sql := e.SQL(func(int) string { return "$" })
	if !besideColumn.MatchString(sql) {
		return false
	}
	// These may be converted to a neighbour's type that cannot hold them.
	if own == pgtype.NumericOID || b.temporal(b.Names.Types[own]) {
		if beside := b.columns[e.Columns[0].Name]; beside == nil || beside.base.OID != own {
			return false
		}
	}
	return !firstOfCoalesce.MatchString(sql) || fits || target != nil && target.direct && target.given.Plain.Param == e.Params[0]
}

// keepsValue reports whether a direct column gives its parameter back unchanged.
func (b *builder) keepsValue(c *column) bool {
	from := b.Params[c.given.Plain.Param-1]
	lossless := from == c.base.OID || value.IsInteger(from) && value.IsInteger(c.base.OID)
	return lossless && c.base.modifier < 0 && c.collatesByDefault()
}

// sameValue arranges that a row merges only if two parameters are the same,
// and reports whether they can be.
func (b *builder) sameValue(own, other int) bool {
	if b.Params[own-1] != b.Params[other-1] {
		return false
	}
	if own != other {
		b.used[other] = true
		b.binding.Equal = append(b.binding.Equal, [2]int{own - 1, other - 1})
	}
	return true
}
