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

// column is how each row of the batch fills one of the table's columns.
type column struct {
	*catalog.Column
	base   baseType
	given  *sqltext.Expr // the client's expression, unless it leaves the column to its default
	listed bool          // the merged statement names the column
	sql    string        // its value, or empty if only the server knows how to compute it
	effect catalog.Effect
	slots  []int
	direct bool // its one slot holds the client's parameter, as the column's type
}

var onlyNextval = regexp.MustCompile(`^nextval\('[^']+'::regclass\)$`)

// buildRow works out every column's value, and writes the INSERT and its source.
func (b *builder) buildRow() error {
	given := map[string]*sqltext.Expr{}
	for i := range b.Insert.Values {
		name := b.Table.Columns[i].Name
		if b.Insert.Columns != nil {
			name = b.Insert.Columns[i]
		}
		given[name] = &b.Insert.Values[i]
	}

	var names, values []string
	overriding := b.Insert.Overriding == "SYSTEM"
	for i := range b.Table.Columns {
		c := &column{Column: &b.Table.Columns[i]}
		c.base = b.baseOf(c.Type, c.Modifier)
		b.row = append(b.row, c)
		b.columns[c.Name] = c
		if err := b.fill(c, given[c.Name]); err != nil {
			return err
		}
		if c.listed {
			names, values = append(names, sqltext.QuoteIdent(c.Name)), append(values, c.sql)
			overriding = overriding || c.Identity == catalog.IdentityAlways
		}
	}

	head := "INSERT INTO " + b.tableSQL()
	if b.Insert.Alias != "" {
		head += " AS " + sqltext.QuoteIdent(b.Insert.Alias)
	}
	if len(names) > 0 {
		head += " (" + strings.Join(names, ", ") + ")"
	}
	if overriding {
		head += " OVERRIDING SYSTEM VALUE"
	}
	b.plan.head = head + "\nSELECT " + strings.Join(values, ", ")
	b.plan.sourceSQL = b.plan.source()
	return nil
}

func (b *builder) tableSQL() string {
	return sqltext.Name{Schema: b.Table.Schema, Name: b.Table.Name}.String()
}

// fill works out one column from what the client wrote for it, if anything.
func (b *builder) fill(c *column, e *sqltext.Expr) error {
	if e != nil && !e.Default {
		c.given, c.listed = e, true
		return b.fillGiven(c)
	}
	if e != nil && !c.Insertable {
		// Even DEFAULT needs the right, and the merged statement leaves the column out.
		return refuse("Leave the column out, or grant INSERT on it.", "the role may not insert into column %s", c.Name)
	}
	def := b.Table.Default(c.Column)
	switch {
	case c.Generated: // only the server can compute it
	case c.Identity != "" && len(c.Sequences) != 1:
		return refuse("", "the sequence of identity column %s was not found", c.Name)
	case c.Identity != "":
		b.draw(c, c.Sequences, true)
	case def == nil:
		c.sql = "NULL"
	default:
		effect, err := b.vetStored(def, len(c.Sequences))
		if err != nil {
			return err
		}
		c.sql, c.effect = def.Text, effect
		b.draw(c, c.Sequences, onlyNextval.MatchString(def.Text))
	}
	return nil
}

func (b *builder) fillGiven(c *column) (err error) {
	if c.effect, err = b.vetCalls(*c.given); err != nil {
		return err
	}
	if c.direct, err = b.directSlot(c); c.direct || err != nil {
		return err
	}
	c.sql = c.given.SQL(func(param int) string {
		sql, slotErr := b.ownTypeSlot(c, param)
		if slotErr != nil {
			err = slotErr
		}
		return sql
	})
	if c.given.Plain == nil || value.IsString(b.Params[c.given.Plain.Param-1]) {
		for _, cast := range typeNames(*c.given) {
			if t := b.Names.Types[b.Names.TypeNames[cast]]; t != nil && b.temporal(t) {
				c.effect = max(c.effect, catalog.Shared) // the cast may be given the text "now"
			}
		}
	}
	var sequences []catalog.Sequence
	for _, name := range c.given.Sequences {
		s, ok := b.Names.Sequences[name]
		if !ok {
			return refuse("", "nextval names no sequence")
		}
		sequences = append(sequences, s)
	}
	b.draw(c, sequences, c.given.Nextval != "")
	return err
}

// ampleCaches is how often a sequence must be able to fill a cache for flushes to waste one each: enough for
// 1,000 flushes a second for 30 years.
const ampleCaches = 1e12

// draw records the sequences behind a column's value. If the value is nothing
// but a draw, and the role could make it, the batch makes its draws first.
func (b *builder) draw(c *column, sequences []catalog.Sequence, bare bool) {
	for _, s := range sequences {
		c.effect = catalog.Fresh
		b.plan.DropsCache = b.plan.DropsCache || s.Cache > 1 && c.base.OID == pgtype.Int8OID && s.Values/float64(s.Cache) >= ampleCaches
		taken := slices.ContainsFunc(b.plan.Sequences, func(earlier Sequence) bool { return earlier.Drawn || earlier.OID == s.OID })
		drawn := bare && s.Drawable && c.Insertable && !taken
		if drawn {
			c.sql, c.listed = drawnColumn, true
		} else if slices.ContainsFunc(b.Table.Keys, func(k catalog.Key) bool { return slices.Contains(k.Columns, c.Name) }) {
			b.plan.Interleaves = true
		}
		b.plan.Sequences = append(b.plan.Sequences, Sequence{Sequence: s, Drawn: drawn})
	}
}

// repeatable returns the column's value as an expression that may be evaluated
// a second time, or false if there is none.
func (c *column) repeatable() (string, bool) {
	ok := c.sql == drawnColumn || c.sql != "" && c.effect != catalog.Fresh
	typeSQL := c.TypeSQL
	if c.Type != c.base.OID {
		typeSQL = c.base.SQL // a cast to the domain would raise the error that a guard is there to avoid
	}
	return fmt.Sprintf("(%s)::%s", c.sql, typeSQL), ok && c.base.Usable
}

func (b *builder) buildReturning() error {
	for _, e := range b.Insert.Returning {
		if len(e.Params) > 0 {
			return refuse("Return columns only.", "RETURNING has a parameter")
		}
		b.plan.returning = append(b.plan.returning, e.SQL(nil))
	}
	for _, s := range b.plan.Sequences {
		if s.Returned() {
			b.plan.returning = append(b.plan.returning, fmt.Sprintf("pg_catalog.currval(%s)", Regclass(s.OID)))
			b.plan.SkipIsAnswer = false // a skipped row returns no currval
		}
	}
	return nil
}
