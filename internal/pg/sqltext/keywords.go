package sqltext

import "strings"

// wordClass says where a word may be used without quotes. The lists cover PostgreSQL 15 to 19; where
// versions differ, the stricter class is used.
type wordClass uint8

const (
	anyUse      wordClass = iota // an identifier or an unreserved keyword
	notLabel                     // the same, but a column label only after AS
	columnOnly                   // may name a column or table, but not a function or type
	typeOrFunc                   // may name a function or type, but not a column or table
	reservedUse                  // only after a dot or AS
)

var wordClasses = func() map[string]wordClass {
	table := map[string]wordClass{}
	for class, words := range map[wordClass]string{
		notLabel: `day filter hour minute month over second varying within without year escape operator ignore respect`,
		columnOnly: `between bigint bit boolean char character coalesce dec decimal exists extract float greatest
			grouping inout int integer interval json json_array json_arrayagg json_exists json_object
			json_objectagg json_query json_scalar json_serialize json_table json_value least merge_action
			national nchar none normalize nullif numeric out overlay position precision real row setof smallint
			substring time timestamp treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists
			xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable`,
		typeOrFunc: `authorization binary collation concurrently cross current_schema freeze full ilike inner is
			isnull join left like natural notnull outer overlaps right similar tablesample verbose`,
		reservedUse: `all analyse analyze and any array as asc asymmetric both case cast check collate column
			constraint create current_catalog current_date current_role current_time current_timestamp
			current_user default deferrable desc distinct do else end except false fetch for foreign from grant
			group having in initially intersect into lateral leading limit localtime localtimestamp not null
			offset on only or order placing primary references returning select session_user some symmetric
			system_user table then to trailing true union unique user using variadic when where window with`,
	} {
		for word := range strings.FieldsSeq(words) {
			table[word] = class
		}
	}
	return table
}()

// class returns the class of the name under the cursor.
func (c *cursor) class() wordClass {
	const longestKeyword = len("current_timestamp")
	if c.tok.Kind != Word || len(c.text()) > longestKeyword {
		return anyUse
	}
	var buf [longestKeyword]byte
	return wordClasses[string(appendLower(buf[:0], c.text()))]
}

// isColumnName reports whether the token may name a column or a table.
func (c *cursor) isColumnName() bool { return c.isName() && c.class() <= columnOnly }

// isTypeOrFuncName reports whether the token alone may name a type or a function.
func (c *cursor) isTypeOrFuncName() bool {
	class := c.class()
	return c.isName() && (class <= notLabel || class == typeOrFunc)
}
