package plan

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// Settings through which a merged statement reports. They last for its transaction.
const (
	tagSetting = "'pgcarpool.row'"
	// DrawnSetting collects the IDs drawn, as array literals in the rows' order.
	DrawnSetting = "'pgcarpool.drawn'"
	// RejectedSetting collects the ordinals of rows that a guard's condition turned away.
	RejectedSetting = "'pgcarpool.rejected'"
)

const drawnColumn = "u.id"

// Seed returns a call that seeds random() from a row's ordinal. Unlike the tag,
// the seed survives an abort, and so tells which row the server had reached.
func Seed(ordinal string) string {
	return fmt.Sprintf("pg_catalog.setseed(pg_catalog.float8div(%s, 65536))", ordinal)
}

// Regclass returns a constant for a relation, on which a prepared statement then depends.
func Regclass(oid uint32) string { return fmt.Sprintf("'%d'::pg_catalog.regclass", oid) }

// Params returns the types of the merged statement's parameters: the ordinals
// of its first and last row, and then each slot's parts.
func (p *Plan) Params() []uint32 {
	params := []uint32{pgtype.Int4OID, pgtype.Int4OID}
	for i := range p.Slots {
		for _, part := range p.Slots[i].Parts() {
			array, _ := p.Slots[i].Types(part)
			params = append(params, array)
		}
	}
	return params
}

// source returns the subquery that yields the batch's rows. Set-returning
// functions in a select list advance together, and pad a short array with NULL.
func (p *Plan) source() string {
	const ordinals = "pg_catalog.generate_series($1, $2)"
	list := []string{ordinals + " AS o"}
	param := 2 // the last one used
	for i := range p.Slots {
		for _, part := range p.Slots[i].Parts() {
			param++
			if part != Elements {
				list = append(list, fmt.Sprintf("pg_catalog.unnest($%d) AS %s", param, part.column(i)))
			}
		}
	}
	for _, s := range p.Sequences {
		if s.Drawn {
			list = append(list, fmt.Sprintf(
				"\n  pg_catalog.unnest((SELECT CASE WHEN %s IS NOT NULL THEN d.ids END"+
					"\n    FROM (SELECT ARRAY(SELECT pg_catalog.nextval(%s) FROM %s) AS ids OFFSET 0) AS d)) AS id",
				appendTo(DrawnSetting, "d.ids"), Regclass(s.OID), ordinals))
		}
	}
	return "SELECT " + strings.Join(list, ", ")
}

// appendTo returns a call that adds text to a setting, for the rest of the transaction.
func appendTo(setting, text string) string {
	return fmt.Sprintf("pg_catalog.set_config(%[1]s, pg_catalog.concat(pg_catalog.current_setting(%[1]s, true), %s), true)", setting, text)
}

// InSQL returns those of the guards that change the statement's text.
func (p *Plan) InSQL(guards Guards) Guards {
	guards = (guards&p.Guards | p.Required) &^ InProxy
	if guards&GuardLockedParents != 0 {
		guards &^= GuardParents
	}
	if guards&GuardUnique != 0 {
		guards &^= GuardKeys
	}
	return guards
}

// conditionsOf returns the conditions of the given guards, the cheapest first.
func (p *Plan) conditionsOf(guards Guards) (conditions []string) {
	for _, guard := range []Guards{GuardChecks, GuardKeys, GuardParents, GuardLockedParents} {
		if p.InSQL(guards)&guard != 0 {
			conditions = append(conditions, p.conditions[guard])
		}
	}
	return conditions
}

// Tagged reports whether the statement returns a row for each one that it
// stores, ending in its ordinal. Otherwise it stores all or none.
func (p *Plan) Tagged(guards Guards) bool {
	return len(p.returning) > 0 || p.conflict != "" || p.InSQL(guards) != 0
}

// SQL returns the merged statement with the given guards.
func (p *Plan) SQL(guards Guards) string {
	guards = p.InSQL(guards)
	var sql strings.Builder
	fmt.Fprintf(&sql, "%s\nFROM (%s) AS u\nWHERE CASE WHEN %s IS NULL", p.head, p.sourceSQL, Seed("u.o"))
	if !p.Tagged(guards) {
		return sql.String() + " THEN false ELSE true END"
	}
	fmt.Fprintf(&sql, " OR pg_catalog.set_config(%s, u.o::pg_catalog.text, true) IS NULL THEN false", tagSetting)
	for _, condition := range p.conditionsOf(guards) {
		fmt.Fprintf(&sql, "\n  WHEN (%s) IS NOT TRUE THEN %s IS NULL", condition, appendTo(RejectedSetting, "u.o, ' '"))
	}
	sql.WriteString("\n  ELSE true END\n")
	if guards&GuardUnique != 0 {
		sql.WriteString("ON CONFLICT DO NOTHING\n")
	} else if p.conflict != "" {
		sql.WriteString(p.conflict + "\n")
	}
	sql.WriteString("RETURNING ")
	for _, item := range p.returning {
		sql.WriteString(item + ", ")
	}
	fmt.Fprintf(&sql, "pg_catalog.current_setting(%s)", tagSetting)
	return sql.String()
}
