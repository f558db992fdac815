package carry

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A call may have the session's value only while the backend has none of its own. An expression cannot catch the
// error that would show that. So a survey asks ahead of the statement, and the statement tests that the sequence's page
// has not been read since: a first draw reads it, and so does setval. The server counts those reads in each backend,
// and starts again only when it is idle outside a transaction.

// Survey says which of the session's values a backend lacks.
type Survey struct {
	Commits   bool // the text may end a transaction ahead of a call
	Shadowed  bool // a user's function may take the calls of currval that name no schema
	Dropped   bool // the text may drop a sequence that it has drawn from ahead of a call, which leaves no count
	Discarded bool // DISCARD SEQUENCES comes ahead of the statement's EXECUTE
	Renewed   bool // RenewalSQL or LacksNoneSQL comes just before the statement, unless that is its Query's first

	DroppedEarlier bool // as Dropped, by an earlier statement of the transaction

	// reads has the count for each sequence that the backend has no value of. Under zero is their sum, if it has
	// no lastval. If the server cannot tell, it is nil, and only the proof can rule out a draw.
	reads map[uint32]int64

	// misses is the count of missesSQL, or empty if the role may not ask for that, or the backend does not count it.
	misses string

	// named, if not nil, has the session's sequences for each name in the text's calls. Each call also gets so many of the latest.
	named  map[string][]uint32
	latest int

	// Bound, if not nil, is a proof that names all the sequences that the text may draw from. It was verified after the survey.
	Bound *plain.State
}

// SurveyableSQL gives whether SurveySQL would work, and then Shadowed.
const SurveyableSQL = `SELECT pg_catalog.current_setting('track_counts')::pg_catalog.bool
AND pg_catalog.has_function_privilege('pg_catalog.pg_stat_get_xact_blocks_fetched(pg_catalog.oid)', 'EXECUTE')
AND pg_catalog.has_function_privilege('pg_catalog.pg_stat_get_xact_tuples_returned(pg_catalog.oid)', 'EXECUTE')
AND pg_catalog.has_function_privilege('pg_catalog.pg_stat_get_xact_tuples_inserted(pg_catalog.oid)', 'EXECUTE')
AND pg_catalog.has_function_privilege('pg_catalog.pg_stat_get_xact_tuples_deleted(pg_catalog.oid)', 'EXECUTE')
AND pg_catalog.has_function_privilege('pg_catalog.pg_stat_force_next_flush()', 'EXECUTE')
AND ` + backend.MayRunBlocksSQL + `,
COALESCE(pg_catalog.to_regprocedure('currval(pg_catalog.text)'), pg_catalog.to_regprocedure('currval(varchar)')) IS NOT NULL`

// surveySQL takes the session's sequences, those to try in any case, the count of one, their sum, and
// what to do with the result, an array of OIDs with their counts. Trying locks a sequence until the transaction ends.
// The closing error takes back the settings.
const surveySQL = `DO $$DECLARE s pg_catalog.oid; lacks pg_catalog.int8[] := '{}'; BEGIN BEGIN
PERFORM pg_catalog.set_config('lock_timeout', '1', true), ` + survivesErrors + `;
FOREACH s IN ARRAY %s LOOP
  BEGIN
    IF pg_catalog.array_position(%s, s) IS NOT NULL OR pg_catalog.int84gt(pg_catalog.pg_stat_get_xact_blocks_fetched(s), 0)
    THEN PERFORM pg_catalog.currval(s); ELSE lacks := pg_catalog.array_cat(lacks, ARRAY[[s::pg_catalog.int8, 0]]); END IF;
  EXCEPTION WHEN lock_not_available THEN NULL;
  WHEN object_not_in_prerequisite_state THEN lacks := pg_catalog.array_cat(lacks, ARRAY[[s::pg_catalog.int8, %s]]);
  WHEN OTHERS THEN NULL; END;
END LOOP;
BEGIN PERFORM pg_catalog.lastval();
EXCEPTION WHEN lock_not_available OR insufficient_privilege THEN NULL;
WHEN object_not_in_prerequisite_state THEN lacks := pg_catalog.array_cat(lacks, ARRAY[[0::pg_catalog.int8, %s]]); END;
RAISE triggered_action_exception; EXCEPTION WHEN triggered_action_exception THEN NULL; END; %s END$$`

// A survey gives its result to the session, or leaves it in a setting for the rest of its Query.
const (
	tellSQL = `FOR i IN 1..COALESCE(pg_catalog.array_length(lacks, 1), 0) LOOP RAISE INFO '% %', lacks[i][1], lacks[i][2]; END LOOP;
IF ` + catalog.CountsScansSQL + ` AND pg_catalog.has_function_privilege('pg_catalog.pg_filenode_relation(pg_catalog.oid, pg_catalog.oid)'::pg_catalog.text, 'EXECUTE'::pg_catalog.text)
THEN RAISE INFO '` + missesTag + `%', ` + missesSQL + `; END IF;`
	missesTag   = "misses "
	keepSQL     = `PERFORM pg_catalog.set_config('` + keptSetting + `', pg_catalog.json_object(lacks::pg_catalog.text[])::pg_catalog.text, true);`
	keptSetting = "pgcarpool.reads"
)

// missesSQL rises once the backend has heard of a change to any relation. It works as lease.Names does, with a file of its own.
const missesSQL = "CASE WHEN pg_catalog.pg_filenode_relation(0::pg_catalog.oid, 2::pg_catalog.oid) IS NULL " +
	"THEN pg_catalog.pg_stat_get_xact_numscans(3455::pg_catalog.oid) END"

// survivesErrors lets a block catch its errors, which exit_on_error would make FATAL.
const survivesErrors = "pg_catalog.set_config('exit_on_error', 'off', true)"

// readsSQL counts the reads of a sequence's page, less those of a SELECT from it.
func readsSQL(oid string) string {
	return "pg_catalog.int8mi(pg_catalog.pg_stat_get_xact_blocks_fetched(" + oid + "), pg_catalog.pg_stat_get_xact_tuples_returned(" + oid + "))"
}

// sumSQL adds up the counts of all sequences that may be drawn from. Within one transaction those are locked.
// Each has a weight of its own, or one that is dropped could make up for a draw from another.
func (s *Survey) sumSQL() string {
	from := "pg_catalog.pg_sequence"
	if !s.Commits {
		from = `(SELECT (SELECT seqrelid FROM pg_catalog.pg_sequence WHERE seqrelid OPERATOR(pg_catalog.=) relation) FROM pg_catalog.pg_lock_status()
WHERE pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid()) AND pg_catalog.texteq(mode, ` + literal("RowExclusiveLock") + ")) locked"
	}
	return "(SELECT COALESCE(pg_catalog.sum(pg_catalog.int84mul(" + readsSQL("seqrelid") + ", pg_catalog.hashoid(seqrelid))), 0)::pg_catalog.int8 FROM " + from + ")"
}

// SurveySQL returns a survey of a backend that may have drawn as d says. If it is a transaction by itself, the counts
// may start again behind it, so it sees that they do.
//
// Only a few sequences are tried in any case, since each keeps a lock. The counts show all other draws, but for those from a pinned
// backend's cache, and those that were not read back before the counts last started. Such sequences are left to the server.
func (q *Sequences) SurveySQL(s *Survey, d Draws, holds Holds, byItself bool) string {
	oids, tried := oidsOf(q.current), lastOf(d.Named, fewSequences)
	if holds != 0 {
		tried = q.likeliest(s.named)
	} else if d.Unnamed {
		tried = q.likeliest(nil)
	}
	all := OIDArray(oids)
	if holds&(Owner|Unread) != 0 {
		all = OIDArray(slices.DeleteFunc(oids, func(oid uint32) bool { return !slices.Contains(tried, oid) }))
	} else if holds != 0 && len(oids) > fewSequences {
		all = fmt.Sprintf(uncachedSQL, all, OIDArray(tried))
	}
	if byItself {
		return fmt.Sprintf(surveySQL, all, OIDArray(tried), "0", "0", tellSQL) + "; SELECT pg_catalog.pg_stat_force_next_flush()"
	}
	return fmt.Sprintf(surveySQL, all, OIDArray(tried), readsSQL("s"), s.sumSQL(), tellSQL)
}

// uncachedSQL has those of some sequences that have no cache, or are among some others.
const uncachedSQL = `ARRAY(SELECT seqrelid FROM pg_catalog.pg_sequence WHERE seqrelid OPERATOR(pg_catalog.=) ANY (%s)
AND (pg_catalog.int84eq(seqcache, 1) OR seqrelid OPERATOR(pg_catalog.=) ANY (%s)))`

// LacksAny reports whether the backend was found to lack a value.
func (s *Survey) LacksAny() bool { return len(s.reads) > 0 }

// LacksNoneSQL takes the place of RenewalSQL behind DISCARD SEQUENCES, which ends the session's values.
const LacksNoneSQL = "SELECT pg_catalog.set_config('" + keptSetting + "', '{}', true)"

// RenewalSQL returns a survey that goes into a Query, behind statements that may read a sequence's page and draw nothing.
// It is empty if the backend was not found to lack any value.
func (s *Survey) RenewalSQL() string {
	if !s.LacksAny() {
		return ""
	}
	lacking := slices.DeleteFunc(slices.Sorted(maps.Keys(s.reads)), func(oid uint32) bool { return oid == 0 })
	return fmt.Sprintf(surveySQL, OIDArray(lacking), OIDArray(nil), readsSQL("s"), s.sumSQL(), keepSQL)
}

// Take takes the answer to SurveySQL.
func (s *Survey) Take(rows [][]string, d Draws, byItself bool) {
	s.reads = map[uint32]int64{}
	for _, text := range slices.Concat(rows...) {
		if v, ok := parseValue(text); ok && (v.OID != 0 || !d.Drops) {
			s.reads[v.OID] = v.Value
		} else if count, ok := strings.CutPrefix(text, missesTag); ok && byItself {
			s.misses = "0"
		} else if ok {
			s.misses = count
		}
	}
}

// Site is what is known where a statement's calls will run.
type Site struct {
	Survey
	Reach       *plain.State // of the lease, with the statement
	Draws       bool         // the statement may draw between two of its calls
	Lasting     bool         // other statements may run between them
	DrewEarlier bool         // the backend may have values from earlier transactions that the session lacks
}

// countSQL returns the count at which the backend had no value of a sequence, given that of the survey.
func (s *Site) countSQL(oid, surveyed string) string {
	if !s.Renewed {
		return surveyed
	}
	kept := "pg_catalog.current_setting(" + literal(keptSetting) + ", true)"
	return fmt.Sprintf("CASE WHEN pg_catalog.int4gt(pg_catalog.length(%[1]s), 0) THEN COALESCE(pg_catalog.json_object_field_text("+
		"%[1]s::pg_catalog.json, (%[2]s)::pg_catalog.text)::pg_catalog.int8, -1) ELSE %[3]s END", kept, oid, surveyed)
}

// lacked reports whether the backend is known to have had no currval ahead of the statement.
func (s *Site) lacked(oid uint32) bool {
	if s.reads == nil {
		return !s.Lasting && !s.DrewEarlier && !s.Reach.Kinds.Has(plain.DrawsAny) && !slices.Contains(s.Reach.Sequences, oid)
	}
	_, ok := s.reads[oid]
	return ok
}

// stillLacksSQL returns a test that this is still so.
func (s *Site) stillLacksSQL(oid, surveyed string) string {
	if s.reads == nil {
		return "true"
	}
	return fmt.Sprintf("pg_catalog.int8eq(%s, %s)", readsSQL(oid), s.countSQL(oid, surveyed))
}

// lacksLast is both of those for lastval. The server runs a subquery once. To see later draws, each call has a function
// run the whole test, which is slow, or else looks at the sequences that the text is bound to.
func (s *Site) lacksLast(call classify.SequenceCall) (test string, ok bool) {
	if s.reads == nil {
		return "true", !s.Lasting && !s.DrewEarlier && !s.Reach.Kinds.Has(plain.Draws)
	}
	n, ok := s.reads[0]
	test = fmt.Sprintf("pg_catalog.int8eq(%s, %s)", s.sumSQL(), s.countSQL("0", strconv.FormatInt(n, 10)))
	each := anewSQL(test)
	switch {
	case s.Lasting || call.NoSubquery:
	case s.misses == "":
	case s.Bound != nil:
		return s.untilDDL(s.boundTest(test), each), ok
	case !s.Draws && !call.InBlock:
		return s.untilDDL(test, each), ok
	}
	return each, ok
}

// anewSQL has a function run a test, so that its subqueries run each time, and where none may stand.
func anewSQL(test string) string {
	return fmt.Sprintf("pg_catalog.int4eq(pg_catalog.length(pg_catalog.query_to_xml(%s, false, true, %s)::pg_catalog.text), 0)",
		"$pgcarpool_test$SELECT WHERE NOT "+test+"$pgcarpool_test$", literal(" "))
}

// untilDDL returns a test that rests on a proof only while no relation has changed since the survey.
func (s *Site) untilDDL(proved, exact string) string {
	return fmt.Sprintf("(CASE WHEN pg_catalog.int8eq(%s, %s::pg_catalog.int8) THEN %s ELSE %s END)", missesSQL, s.misses, proved, exact)
}

// boundTest runs the whole test at the first call, which is the one that begins before its subquery. It does so again at the
// second, when a row has shown what DDL since the proof makes it draw. Later calls compare the named sequences' counts.
func (s *Site) boundTest(test string) string {
	reads := "0::pg_catalog.int8"
	for _, oid := range s.Bound.Sequences {
		reads = "pg_catalog.int8pl(" + reads + ", " + readsSQL(oidSQL(oid)) + ")"
	}
	return fmt.Sprintf("CASE WHEN pg_catalog.timestamptz_le(pg_catalog.clock_timestamp(), (SELECT pg_catalog.clock_timestamp())) "+
		"THEN (SELECT %[1]s) ELSE pg_catalog.int8eq(%[2]s, (SELECT %[2]s WHERE %[1]s)) END", test, reads)
}

// literal quotes a text of the proxy's own, so that it may also stand in a block that is in quotes.
// A short word could be that block's tag.
func literal(text string) string { return "$pgcarpool$" + text + "$pgcarpool$" }
