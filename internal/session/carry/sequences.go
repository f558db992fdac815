package carry

import (
	"fmt"
	"slices"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/hint"
)

// A backend remembers the values that it has drawn, and nothing but setval, which would change the sequence
// for everyone, can plant one. So the session keeps its client's values, backends forget theirs between
// leases, and each call of lastval or currval is rewritten to fall back on the session's.

// Sequences is what currval and lastval return to one client.
type Sequences struct {
	current []merge.SequenceValue
	last    merge.SequenceValue // its OID is zero if the sequence is not known
}

// Any reports whether there is a value to fall back on.
func (q *Sequences) Any() bool { return len(q.current) > 0 || q.last.Readable }

// Drew takes the values that a merged row has drawn.
func (q *Sequences) Drew(values []merge.SequenceValue) {
	for _, v := range values {
		q.set(v)
		q.last = v
	}
}

// forget drops a value that may be out of date, so that asking for it fails.
func (q *Sequences) forget(oid uint32) {
	q.current = slices.DeleteFunc(q.current, func(v merge.SequenceValue) bool { return v.OID == oid })
}

func (q *Sequences) set(v merge.SequenceValue) {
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

// EditCall puts a call of lastval or currval inside a CASE. That gives the session's value unless the
// transaction has drawn a newer one or the role may not read it, and keeps the column's name.
// own is the reach of the call's statement. past is that of the lease if a transaction has ended in it, or else nil.
func (q *Sequences) EditCall(e *Edited, call classify.SequenceCall, own, past *hint.Reach) {
	values, name := slices.Clone(q.current), "currval"
	if call.ArgEnd == call.ArgStart {
		values, name = []merge.SequenceValue{q.last}, "lastval"
	}
	// The locks of a transaction that has ended are gone. If it may have drawn, only the backend can answer.
	if past == nil {
		past = new(hint.Reach)
	}
	values = slices.DeleteFunc(values, func(v merge.SequenceValue) bool {
		if name == "lastval" {
			return past.MayDraw() || !v.Readable && v.OID == 0
		}
		return !v.Readable || past.Effects.Has(classify.Draws) || slices.Contains(past.Sequences, v.OID)
	})
	if len(values) == 0 {
		return
	}
	e.CopyTo(call.Start)
	before, after := " ", " " // parentheses would mend bad syntax, such as IN lastval()
	if call.AsTable {         // where only the likes of a call may stand
		before, after = "COALESCE(", ")"
	} else if call.InBlock {
		before, after = "(", ")"
	}
	e.Add(before)
	if name == "lastval" {
		e.Add(q.lastvalCase(call.NoSubquery || own.MayDraw()))
	} else {
		addCurrvalCase(e, call, values, own)
	}
	e.Add(" ELSE ")
	e.CopyTo(call.End)
	e.Add(" END" + after)
	if call.AsTable && !call.Aliased {
		e.Add(" AS " + name)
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

func (q *Sequences) lastvalCase(eachRow bool) string {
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

func addCurrvalCase(e *Edited, call classify.SequenceCall, values []merge.SequenceValue, own *hint.Reach) {
	addOID := func() {
		e.Add("(")
		e.repeat(call.ArgStart, call.ArgEnd)
		e.Add(")::pg_catalog.regclass::pg_catalog.oid")
	}
	e.Add("CASE (CASE WHEN pg_catalog.has_sequence_privilege(")
	addOID()
	e.Add(", 'USAGE, SELECT')")
	if !call.NoSubquery {
		e.Add(" AND ")
		addOID()
		e.Add(" NOT IN (" + ownLocks + ")")
	}
	e.Add(" THEN ")
	addOID()
	e.Add(" END)")
	for _, v := range values {
		value := fmt.Sprintf("'%d'::pg_catalog.int8", v.Value)
		if call.NoSubquery || own.Effects.Has(classify.Draws) || slices.Contains(own.Sequences, v.OID) {
			value = fmt.Sprintf("CASE WHEN %s THEN %s ELSE pg_catalog.currval(%d) END", undrawn(fmt.Sprint("= ", v.OID), true), value, v.OID)
		}
		e.Add(fmt.Sprintf(" WHEN '%d' THEN %s", v.OID, value))
	}
}
