package catalog

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// tablesSQL is tableSQL for a JSON list of names. JSON never has the separator unescaped.
var tablesSQL = "SELECT pg_catalog.string_agg(pg_catalog.concat((" + strings.Replace(tableSQL, "SELECT $1 OFFSET", "SELECT one OFFSET", 1) +
	"\n)), pg_catalog.chr(1) ORDER BY n) FROM pg_catalog.json_array_elements_text($1::json) WITH ORDINALITY listed (one, n)"

// ReadAhead tells what query would give ReadTable for each of some names, which must be in ASCII. Starting the query is most of a single table's cost.
// An error for one table is that of all.
func ReadAhead(query Query, names []sqltext.Name, tell func(sql, param string, answer []byte)) error {
	var params []string
	for _, name := range names {
		params = append(params, name.String())
	}
	list, _ := json.Marshal(params) // of strings
	text, err := query(tablesSQL, string(list))
	if answers := bytes.Split(text, []byte{1}); err == nil && len(answers) == len(names) {
		for i, answer := range answers {
			tell(tableSQL, params[i], answer)
		}
	}
	return err
}

// Likeness is equal for tables in different schemas if the server parses a write of either alike. It is empty where a policy or a rule has a say.
func (t *Table) Likeness() string {
	if t.HasRowSecurity || len(t.Obstacles) > 0 {
		return ""
	}
	columns := slices.Clone(t.Columns)
	for i := range columns {
		columns[i].Sequences = slices.Clone(columns[i].Sequences)
		for n := range columns[i].Sequences {
			columns[i].Sequences[n].OID = 0
		}
	}
	var others []any
	for _, e := range t.Expressions {
		others = append(others, e.Place, e.Column, strings.ReplaceAll(e.Text, t.Schema, ""))
	}
	for _, k := range t.Keys {
		others = append(others, k.Constraint, k.Columns, k.Plain, k.Exact, k.Excludes)
	}
	text, _ := json.Marshal([]any{t.Name, t.Context(), t.Casts, t.Partitioned, t.Partition, t.HasChildren, t.Readable, len(t.Triggers), columns, others}) // of plain values
	return string(text)
}
