package session

import (
	"fmt"
	"slices"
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
