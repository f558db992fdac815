package flush

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// A flush that rolls back wastes its rows' IDs, so a sequence's lastValues are left to rows that
// run alone. That is more than all nodes have in flight, or draw between two tests.
const lastValues = 8192

// ampleStatement returns a statement that fails if one of a plan's sequences is within lastValues of its end, and
// whether one is short enough to get there by itself. Its SQL is empty if there is no sequence that can be tested.
func ampleStatement(p *plan.Plan) (ample Statement, short bool) {
	var terms []string
	for i, s := range p.AllSequences() {
		isShort := float64(s.Max)-float64(s.Min) < 1<<33
		if !s.Readable || s.Cycles || i >= len(p.Sequences) && !isShort { // a function may never draw, and so never show its position
			continue
		}
		end := s.Max
		if s.Increment < 0 {
			end = s.Min
		}
		short = short || isShort
		terms = append(terms, fmt.Sprintf(
			"CASE WHEN pg_catalog.has_sequence_privilege(%[1]s, 'USAGE, SELECT') THEN "+
				"('%[2]d'::pg_catalog.numeric OPERATOR(pg_catalog.-) COALESCE(pg_catalog.pg_sequence_last_value(%[1]s), %[3]s)) "+
				"OPERATOR(pg_catalog./) (%[4]d) OPERATOR(pg_catalog.>) %[5]d ELSE true END",
			plan.Regclass(s.OID), end, firstValue(p.Table, s.OID), s.Increment, lastValues))
	}
	if terms == nil {
		return Statement{}, false
	}
	return Statement{SQL: "SELECT WHERE " + failUnless(strings.Join(terms, " AND "), "a sequence is near its end, so these rows will run alone"), light: true}, short
}

// sequenceEnd is a rising sequence, and a value below which it is ample.
type sequenceEnd struct {
	oid   uint32
	below int64
}

// sequenceEnds returns what can stand in for ampleStatement, or nil.
func sequenceEnds(p *plan.Plan) (ends []sequenceEnd) {
	for _, s := range p.Sequences {
		if p.Code != nil || !s.Readable || s.Cycles || s.Increment != 1 || s.Max < 0 {
			return nil
		}
		ends = append(ends, sequenceEnd{s.OID, s.Max - lastValues})
	}
	return ends
}

// From so many tables on, one statement for all their sequences is cheaper. If it fails, each table has its own again, which tells why.
const minTestedTogether = 3

var ampleTogether = Statement{
	SQL: "SELECT FROM (SELECT pg_catalog.unnest($1) AS s, pg_catalog.unnest($2) AS below) AS ends WHERE NOT " +
		failUnless("pg_catalog.int8lt(pg_catalog.pg_sequence_last_value(s::pg_catalog.regclass), below)", "a sequence may be near its end, so this batch will be sent again"),
	Params: []uint32{pgtype.OIDArrayOID, pgtype.Int8ArrayOID}, light: true,
}

func (p *program) testTogether(ends []sequenceEnd) {
	if ends == nil {
		return
	}
	oids, oidsMark := value.BeginArray(nil, pgtype.OIDOID)
	bounds, boundsMark := value.BeginArray(nil, pgtype.Int8OID)
	for _, end := range ends {
		oids = binary.BigEndian.AppendUint32(appendInt32(oids, 4), end.oid)
		bounds = binary.BigEndian.AppendUint64(appendInt32(bounds, 8), uint64(end.below))
	}
	p.query(&ampleTogether, step{role: forSequences}, value.EndArray(oids, oidsMark, len(ends))[4:], value.EndArray(bounds, boundsMark, len(ends))[4:])
}

// codeUnplaced is the SQLSTATE of firstValue's deliberate look-up of a setting that does not exist.
const codeUnplaced = "42704"

// firstValue returns SQL for where a sequence stands that is new or restarted, and so has no last value. Only
// a query of the sequence itself tells. If the role may not run that, it fails with codeUnplaced.
func firstValue(t *catalog.Table, sequence uint32) string {
	const unknown = "pg_catalog.current_setting('pgcarpool: a sequence is new or restarted, so these rows will run alone')::pg_catalog.int8"
	if !t.RunsQueries {
		return unknown
	}
	return fmt.Sprintf(`CASE WHEN pg_catalog.has_sequence_privilege(%[1]s, 'SELECT')
  AND pg_catalog.has_schema_privilege((pg_catalog.pg_identify_object_as_address('pg_catalog.pg_class'::pg_catalog.regclass, %[1]s, 0)).object_names[1], 'USAGE')
THEN pg_catalog.substring(pg_catalog.query_to_xml(pg_catalog.format('SELECT last_value AS v FROM %%s', %[1]s), false, true, '')::pg_catalog.text, '<v>(.*)</v>')::pg_catalog.int8
ELSE %[2]s END`, plan.Regclass(sequence), unknown)
}
