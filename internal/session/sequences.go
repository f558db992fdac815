package session

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/session/classify"
)

// A backend remembers the values that it has drawn, and nothing but setval, which would change the sequence
// for everyone, can plant one. So the session keeps its client's values, backends forget theirs between
// leases, and each call of lastval or currval is rewritten to fall back on the session's.

const discardSequences = "DISCARD SEQUENCES"

// sequences is what currval and lastval return to one client.
type sequences struct {
	current []merge.SequenceValue
	last    merge.SequenceValue // its OID is zero if the sequence is not known
}

func (q *sequences) any() bool { return len(q.current) > 0 || q.last.Readable }

func (q *sequences) drew(v merge.SequenceValue) {
	q.set(v)
	q.last = v
}

func (q *sequences) set(v merge.SequenceValue) {
	if q.last.OID == v.OID {
		q.last = v
	}
	for i := range q.current {
		if q.current[i].OID == v.OID {
			q.current[i] = v
			return
		}
	}
	q.current = append(q.current, v)
}

// ownLocks lists the relations that the transaction has written. Drawing from a sequence counts.
const ownLocks = `SELECT relation FROM pg_catalog.pg_locks
WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'relation' AND mode = 'RowExclusiveLock'`

// rewrite returns a statement's text with each call of lastval or currval inside a CASE. That gives the
// session's value unless the current transaction has drawn a newer one, and keeps the column's name.
func (s *session) rewrite(st *statement) []byte {
	if len(st.summary.SequenceCalls) == 0 || !s.sequences.any() {
		return st.sql
	}
	var text []byte
	copied := 0
	for _, call := range st.summary.SequenceCalls {
		// Where locks cannot tell whether the backend has a newer value, it answers, if only with an error.
		if (call.AfterEnd || call.NoSubquery || s.link.ended) && s.link.fills() {
			continue
		}
		head := s.sequences.lastvalCase(call.NoSubquery)
		if call.ArgEnd > call.ArgStart {
			head = s.sequences.currvalCase(st.sql[call.ArgStart:call.ArgEnd], call.NoSubquery)
		}
		if head != "" {
			text = fmt.Appendf(text, "%s(%s ELSE %s END)", st.sql[copied:call.Start], head, st.sql[call.Start:call.End])
			copied = call.End
		}
	}
	return append(text, st.sql[copied:]...)
}

func (q *sequences) lastvalCase(noSubquery bool) string {
	value := fmt.Sprintf("'%d'::pg_catalog.int8", q.last.Value)
	switch {
	case !q.last.Readable && q.last.OID == 0:
		return ""
	case !q.last.Readable:
		value = fmt.Sprintf("pg_catalog.currval(%d)", q.last.OID) // for its error
	}
	if noSubquery {
		return "CASE WHEN true THEN " + value
	}
	return "CASE WHEN NOT EXISTS (" + ownLocks + " AND relation IN (SELECT seqrelid FROM pg_catalog.pg_sequence)) THEN " + value
}

func (q *sequences) currvalCase(arg []byte, noSubquery bool) string {
	var arms strings.Builder
	for _, v := range q.current {
		if v.Readable {
			fmt.Fprintf(&arms, " WHEN '%d' THEN '%d'::pg_catalog.int8", v.OID, v.Value)
		}
	}
	oid := fmt.Sprintf("(%s)::pg_catalog.regclass::pg_catalog.oid", arg)
	switch {
	case arms.Len() == 0:
		return ""
	case noSubquery:
		return "CASE " + oid + arms.String()
	}
	return "CASE (CASE WHEN " + oid + " NOT IN (" + ownLocks + ") THEN " + oid + " END)" + arms.String()
}

// fills reports whether the statements insert, or draw from a sequence by themselves.
func (l *link) fills() bool {
	return l.footprint.Effects.Has(classify.Draws) ||
		slices.ContainsFunc(l.footprint.Refs, func(r classify.Ref) bool { return r.Kind() == classify.Fill })
}

// sequencesSQL reports lastval, then each currval of the sequences that %s selects. Only a block can catch
// the error for a value that was not drawn, which would otherwise go to the server's log.
const sequencesSQL = `SET LOCAL statement_timeout = 0; DO $$DECLARE s oid; BEGIN
BEGIN RAISE INFO '0 %%', pg_catalog.lastval();
EXCEPTION WHEN insufficient_privilege THEN RAISE INFO '0'; WHEN object_not_in_prerequisite_state THEN %s; END;
FOREACH s IN ARRAY %s LOOP
  BEGIN RAISE INFO '%% %%', s, pg_catalog.currval(s); EXCEPTION WHEN OTHERS THEN NULL; END;
END LOOP; END$$; ` + discardSequences

// probeSequences moves the values that the backend has drawn into the session.
func (s *session) probeSequences() error {
	l := s.link
	ifUndefined, candidates := "NULL", "ARRAY(SELECT seqrelid FROM pg_catalog.pg_sequence)"
	if !l.reach.Effects.Has(classify.Draws) && s.holds&holdsTemporary == 0 && !l.reach.Effects.Has(classify.MayHold) {
		candidates = "'" + oidArray(l.reach.Sequences) + "'::pg_catalog.oid[]"
	} else if !slices.Contains(l.footprint.Refs, classify.NewRef(classify.Call, "setval")) {
		ifUndefined = "RETURN"
	}
	s.m.metrics.probes.sequences.Inc()
	rows, err := s.ask(fmt.Sprintf(sequencesSQL, ifUndefined, candidates))
	if isRefusal(err) { // as where PL/pgSQL is not allowed; better no value than an old one
		s.sequences, l.drawn = sequences{}, true
		return nil
	}
	s.sequences.absorb(rows)
	return err
}

func oidArray(oids []uint32) string {
	return "{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(oids), "[]"), " ", ",") + "}"
}

// absorb takes rows of the form "OID value". OID 0 is lastval, which comes first and may lack a value.
func (q *sequences) absorb(rows [][]string) {
	drewLast := false
	for _, row := range rows {
		oidText, valueText, _ := strings.Cut(row[0], " ")
		oid, _ := strconv.ParseUint(oidText, 10, 32)
		value, err := strconv.ParseInt(valueText, 10, 64)
		v := merge.SequenceValue{OID: uint32(oid), Value: value, Readable: err == nil}
		if v.OID == 0 {
			q.last, drewLast = v, true
			continue
		}
		if q.set(v); drewLast && q.last.OID == 0 && q.last.Value == v.Value {
			q.last = v
		}
	}
}
