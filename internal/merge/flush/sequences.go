package flush

import (
	"fmt"
	"strings"

	"pgcarpool/internal/merge/catalog"
	"pgcarpool/internal/merge/plan"
)

// A flush that rolls back wastes its rows' IDs, so a sequence's lastValues are left to rows that
// run alone. That is more than all nodes have in flight, or draw between two tests.
const lastValues = 8192

// ampleStatement returns a statement that fails if one of a plan's sequences is within lastValues of its end, and
// whether one is short enough to get there by itself. Its SQL is empty if there is no sequence that can be tested.
func ampleStatement(p *plan.Plan) (ample Statement, short bool) {
	var terms []string
	for _, s := range p.Sequences {
		if !s.Readable || s.Cycles {
			continue
		}
		start, end := s.Min, s.Max
		if s.Increment < 0 {
			start, end = end, start
		}
		short = short || float64(s.Max)-float64(s.Min) < 1<<33
		terms = append(terms, fmt.Sprintf(
			"CASE WHEN pg_catalog.has_sequence_privilege(%[1]s, 'USAGE, SELECT') THEN "+
				"('%[2]d'::pg_catalog.numeric - COALESCE(pg_catalog.pg_sequence_last_value(%[1]s), %[3]s)) / (%[4]d) > %[5]d ELSE true END",
			plan.Regclass(s.OID), end, firstValue(p.Table, s.OID, start), s.Increment, lastValues))
	}
	if terms == nil {
		return Statement{}, false
	}
	return Statement{SQL: "SELECT WHERE " + failUnless(strings.Join(terms, " AND "), "a sequence is near its end, so these rows will run alone"), light: true}, short
}

// firstValue returns SQL for where a sequence stands that is new or restarted, and so has no last value. Only
// a query of the sequence itself tells. If the role may not run that, the sequence is taken to be at its start.
func firstValue(t *catalog.Table, sequence uint32, start int64) string {
	assumed := fmt.Sprintf("'%d'::pg_catalog.int8", start)
	if !t.RunsQueries {
		return assumed
	}
	return fmt.Sprintf(`CASE WHEN pg_catalog.has_sequence_privilege(%[1]s, 'SELECT')
  AND pg_catalog.has_schema_privilege((pg_catalog.pg_identify_object_as_address('pg_catalog.pg_class'::pg_catalog.regclass, %[1]s, 0)).object_names[1], 'USAGE')
THEN pg_catalog.substring(pg_catalog.query_to_xml(pg_catalog.format('SELECT last_value AS v FROM %%s', %[1]s), false, true, '')::pg_catalog.text, '<v>(.*)</v>')::pg_catalog.int8
ELSE %[2]s END`, plan.Regclass(sequence), assumed)
}
