package session

import (
	"fmt"
	"slices"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/merge"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/reach"
	"pgcarpool/internal/sqltext"
)

// A backend remembers the values that it has drawn, and nothing but setval, which would change the sequence
// for everyone, can plant one. So the session keeps its client's values, backends forget theirs between
// leases, and each call of lastval or currval is rewritten to fall back on the session's.

const discardSequences = "DISCARD SEQUENCES"

// sequences is what currval and lastval return to one client.
type sequences struct {
	current []merge.SequenceValue
	last    merge.SequenceValue // its OID is zero if the sequence is not known
	judged  judgement           // when last was found readable
}

// judgement changes when a role's right to a sequence may have: with the role, or with DDL through this node.
type judgement struct {
	settings backend.Settings
	ddl      *time.Time
}

func (s *session) judgement() judgement { return judgement{s.settings, s.catalog.LastChange()} }

func (q *sequences) any() bool { return len(q.current) > 0 || q.last.Readable }

func (q *sequences) drew(v merge.SequenceValue) {
	q.set(v)
	q.last = v
}

// forget drops a value that may be out of date, so that asking for it fails.
func (q *sequences) forget(oid uint32) {
	q.current = slices.DeleteFunc(q.current, func(v merge.SequenceValue) bool { return v.OID == oid })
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
const ownLocks = `SELECT relation FROM pg_catalog.pg_lock_status()
WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'relation' AND mode = 'RowExclusiveLock'`

// editSequenceCall puts a call of lastval or currval inside a CASE. That gives the session's value unless the
// transaction has drawn a newer one or the role may not read it, and keeps the column's name.
func (s *session) editSequenceCall(e *edited, call classify.SequenceCall, own *reach.Reach) {
	q := &s.sequences
	values, name := slices.Clone(q.current), "currval"
	if call.ArgEnd == call.ArgStart {
		values, name = []merge.SequenceValue{q.last}, "lastval"
	}
	// The locks of a transaction that has ended are gone. If it may have drawn, only the backend can answer.
	var past reach.Reach
	if call.AfterEnd || s.link.ended {
		s.catalog.Resolve(&s.link.footprint, &past)
	}
	values = slices.DeleteFunc(values, func(v merge.SequenceValue) bool {
		if name == "lastval" {
			return past.MayDraw() || !v.Readable && v.OID == 0
		}
		return !v.Readable || past.DrawsUnlisted() || slices.Contains(past.Sequences, v.OID)
	})
	if len(values) == 0 {
		return
	}
	e.copyTo(call.Start)
	if call.AsTable { // where only the likes of a call may stand
		e.add("COALESCE")
	}
	e.add("(")
	if name == "lastval" {
		e.add(q.lastvalCase(call.NoSubquery || own.MayDraw()))
	} else {
		addCurrvalCase(e, call, values, own)
	}
	e.add(" ELSE ")
	e.copyTo(call.End)
	e.add(" END)")
	if call.AsTable && !call.Aliased {
		e.add(" AS " + name)
	}
}

func mayRead(oid uint32) string {
	return fmt.Sprintf("pg_catalog.has_sequence_privilege(%d::pg_catalog.oid, 'USAGE, SELECT')", oid)
}

// undrawn returns a test that the transaction has drawn from no sequence whose OID meets a condition. The
// server runs a subquery once, so a statement that itself draws needs a function to ask for each row.
func undrawn(condition string, eachRow bool) string {
	query := "SELECT FROM (" + ownLocks + ") l WHERE relation " + condition
	if eachRow {
		return "pg_catalog.query_to_xml(" + sqltext.QuoteLiteral(query) + ", false, true, '')::pg_catalog.text = ''"
	}
	return "NOT EXISTS (" + query + ")"
}

func (q *sequences) lastvalCase(eachRow bool) string {
	when := undrawn("IN (SELECT seqrelid FROM pg_catalog.pg_sequence)", eachRow)
	value := fmt.Sprintf("'%d'::pg_catalog.int8", q.last.Value)
	if q.last.OID == 0 {
		return "CASE WHEN " + when + " THEN " + value
	}
	// Without the right, currval gives the error that lastval would.
	sql := fmt.Sprintf("CASE WHEN %s AND NOT %s THEN pg_catalog.currval(%d)", when, mayRead(q.last.OID), q.last.OID)
	if q.last.Readable {
		sql += fmt.Sprintf(" WHEN %s AND %s THEN %s", when, mayRead(q.last.OID), value)
	}
	return sql
}

func addCurrvalCase(e *edited, call classify.SequenceCall, values []merge.SequenceValue, own *reach.Reach) {
	addOID := func() {
		e.add("(")
		e.repeat(call.ArgStart, call.ArgEnd)
		e.add(")::pg_catalog.regclass::pg_catalog.oid")
	}
	e.add("CASE (CASE WHEN pg_catalog.has_sequence_privilege(")
	addOID()
	e.add(", 'USAGE, SELECT')")
	if !call.NoSubquery {
		e.add(" AND ")
		addOID()
		e.add(" NOT IN (" + ownLocks + ")")
	}
	e.add(" THEN ")
	addOID()
	e.add(" END)")
	for _, v := range values {
		value := fmt.Sprintf("'%d'::pg_catalog.int8", v.Value)
		if call.NoSubquery || len(own.Namesakes) > 0 || slices.Contains(own.Sequences, v.OID) {
			value = fmt.Sprintf("CASE WHEN %s THEN %s ELSE pg_catalog.currval(%d) END", undrawn(fmt.Sprint("= ", v.OID), true), value, v.OID)
		}
		e.add(fmt.Sprintf(" WHEN '%d' THEN %s", v.OID, value))
	}
}
