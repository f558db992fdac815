package carry

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// A call of currval is rewritten with the value of each sequence that it may mean. Where those would be many, one that
// spells out a name gets only the sequences of that name. The server still decides which it means, so a miss is an error, and no wrong value.

// fewValues is how many a text may be given in all, whatever its calls name.
const fewValues = 1 << 14

const (
	nameLiteral = `'(?:"?\w+"?\.)*"?([A-Za-z_]\w{0,62})"?'`
	serialCall  = `(?i:(?:pg_catalog\.)?pg_get_serial_sequence)`
)

// spelled matches an argument that is the name of a sequence, or finds one by that of its table.
var spelled = regexp.MustCompile(`^(?:` + nameLiteral + `(?i:::regclass|::text)*|` + serialCall + `\s*\(\s*` + nameLiteral + `\s*,\s*'\w+'\s*\))\s*$`)

// nameIn returns that name in lower case, or "" if the call may mean any sequence.
func nameIn(sql []byte, call classify.SequenceCall) string {
	m := spelled.FindSubmatch(sql[call.ArgStart:call.ArgEnd])
	if m == nil {
		return ""
	}
	return strings.ToLower(string(m[1]) + string(m[2]))
}

// arithmetic matches a query in which those calls have been replaced by numbers.
var arithmetic = regexp.MustCompile(`^(?i)\s*select(\s*\d+(\s*[-+*]\s*\d+)*(\s+as\s+\w+)?\s*(,|;?\s*$))+$`)

// OnlyAsks reports whether a text is a query of nothing but lastval, and currval of names that it spells out.
func OnlyAsks(sql []byte, text *classify.Summary) bool {
	var rest []byte
	from := 0
	for _, call := range text.SequenceCalls {
		if call.InBlock || call.ArgEnd > call.ArgStart && nameIn(sql, call) == "" {
			return false
		}
		rest, from = append(append(rest, sql[from:call.Start]...), " 0 "...), call.End
	}
	return from > 0 && arithmetic.Match(append(rest, sql[from:]...))
}

// namesSQL takes sequences and names. It gives each pair of those in which the name is the sequence's, or its table's.
const namesSQL = `DO $$DECLARE pair pg_catalog.text; BEGIN
IF pg_catalog.has_table_privilege('1259'::pg_catalog.oid, 'SELECT'::pg_catalog.text) AND pg_catalog.has_table_privilege('2608'::pg_catalog.oid, 'SELECT'::pg_catalog.text) THEN
FOR pair IN SELECT pg_catalog.concat(s, ' ', word) FROM pg_catalog.unnest(%s) s,
  LATERAL (SELECT s UNION ALL SELECT refobjid FROM pg_catalog.pg_depend WHERE classid OPERATOR(pg_catalog.=) '1259'::pg_catalog.oid AND objid OPERATOR(pg_catalog.=) s) r (id),
  LATERAL (SELECT pg_catalog.lower(relname::pg_catalog.text) FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) id LIMIT 1) c (word)
  WHERE word OPERATOR(pg_catalog.=) ANY ('{"%s"}'::pg_catalog.text[])
LOOP RAISE INFO 'name %%', pair; END LOOP; END IF; END$$`

// NamesSQL returns the query for TakeNames, if a text needs it.
func (q *Sequences) NamesSQL(sql []byte, text *classify.Summary) string {
	calls := text.SequenceCalls
	if text.Has(classify.Execute) || len(q.current) <= fewSequences && len(calls)*len(q.current) <= fewValues {
		return ""
	}
	var names []string
	for _, call := range calls {
		if name := nameIn(sql, call); name != "" {
			names = append(names, name)
		}
	}
	if slices.Sort(names); names == nil {
		return ""
	}
	return fmt.Sprintf(namesSQL, OIDArray(oidsOf(q.current)), strings.Join(slices.Compact(names), `","`))
}

// TakeNames takes the answer to NamesSQL.
func (s *Survey) TakeNames(rows [][]string, calls int) {
	s.named, s.latest = map[string][]uint32{}, fewValues/calls
	for _, text := range slices.Concat(rows...) {
		oid, name := uint32(0), ""
		if _, err := fmt.Sscanf(text, "name %d %s", &oid, &name); err == nil {
			s.named[name] = append(s.named[name], oid)
		}
	}
}

// meant returns the values for a call with that name. The latest are among them, since a text may rename a sequence.
func (q *Sequences) meant(name string, s *Survey) (values []merge.SequenceValue) {
	if s.named == nil || name == "" {
		return q.current
	}
	named := s.named[name]
	for i, v := range q.current {
		if i >= len(q.current)-s.latest || slices.Contains(named, v.OID) {
			values = append(values, v)
		}
	}
	return values
}

// likeliest returns the sequences that the session has drawn from last: some of all, and a few of each name.
func (q *Sequences) likeliest(named map[string][]uint32) []uint32 {
	const namesakes = 8
	oids := oidsOf(lastOf(q.current, fewSequences))
	for _, some := range named {
		oids = append(oids, lastOf(some, namesakes)...)
	}
	return append(oids, q.last.OID)
}

func lastOf[T any](items []T, n int) []T { return items[max(0, len(items)-n):] }
