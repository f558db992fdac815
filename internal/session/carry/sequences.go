package carry

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// A backend remembers the values that it has drawn, and whatever could plant one would change or lock the sequence
// for everyone (journal/sequence-values.md). So the session keeps its client's values, backends forget theirs
// between leases, and each call of lastval or currval is rewritten to fall back on the session's.

// Sequences is what currval and lastval return to one client.
type Sequences struct {
	current []merge.SequenceValue // the latest last
	last    merge.SequenceValue   // its OID is zero if the sequence is not known
}

// Any reports whether there is a value to fall back on.
func (q *Sequences) Any() bool { return len(q.current) > 0 || q.HasLast() }

// HasLast reports whether there is one for lastval.
func (q *Sequences) HasLast() bool { return q.last != merge.SequenceValue{} }

// ForgetLast makes lastval fail.
func (q *Sequences) ForgetLast() { q.last = merge.SequenceValue{} }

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
	q.last.Readable = q.last.Readable && q.last.OID != oid
}

func (q *Sequences) set(v merge.SequenceValue) {
	if q.forget(v.OID); q.last.OID == v.OID {
		q.last = v
	}
	q.current = append(q.current, v)
}

// maxAdded bounds what is added to a text. Later calls stay as they are, and fail unless the backend has the value.
const maxAdded = 16 << 20

// EditCall puts a call of lastval or currval inside a CASE. That gives the session's value unless the backend has its
// own or the role may not read it, and keeps the column's name. A CAST may stand just where a call may, as in FROM.
func (q *Sequences) EditCall(e *Edited, call classify.SequenceCall, site Site) {
	if len(e.text)-e.copied > maxAdded {
		return
	}
	site.Lasting = site.Lasting || call.InCursor
	name, whens := "lastval", ""
	if call.ArgEnd == call.ArgStart {
		whens = q.lastvalWhen(call, &site)
	} else if name = "currval"; call.Qualified || !site.Shadowed {
		whens = currvalWhen(q.meant(nameIn(e.original, call), &site.Survey), &site)
	}
	if whens == "" || site.Discarded && !site.Renewed {
		return
	}
	e.CopyTo(call.Start)
	if e.Add(" CAST(CASE"); name == "currval" {
		e.Add(" WHEN pg_catalog.set_config(" + literal(askedSetting) + ", (")
		e.repeat(call.ArgStart, call.ArgEnd)
		e.Add(")::pg_catalog.regclass::pg_catalog.oid::pg_catalog.text, true) IS NULL THEN NULL")
	}
	e.Add(whens + " ELSE ")
	e.CopyTo(call.End)
	e.Add(" END AS pg_catalog.int8) ")
}

// askedSetting holds currval's argument, so that this is computed once. CASE x WHEN would look for its operator in the client's path.
const askedSetting = "pgcarpool.sequence"

func oidSQL(oid uint32) string { return fmt.Sprintf("%d::pg_catalog.oid", oid) }

func valueSQL(v merge.SequenceValue) string { return fmt.Sprintf("(%d)::pg_catalog.int8", v.Value) }

// mayRead is NULL for a sequence that has been dropped.
func mayRead(oid string) string {
	return "pg_catalog.has_sequence_privilege(" + oid + ", " + literal("USAGE, SELECT") + ")"
}

// currvalSQL returns currval of a sequence that the backend lacked at the surveyed count.
func currvalSQL(oid, surveyed, value string, site *Site) string {
	return fmt.Sprintf("CASE WHEN %s AND %s THEN %s ELSE pg_catalog.currval(%s) END", site.stillLacksSQL(oid, surveyed), mayRead(oid), value, oid)
}

// currvalWhen looks the asked sequence up in arrays, so that each value takes only its digits.
func currvalWhen(meant []merge.SequenceValue, site *Site) string {
	var oids, counts, values []byte
	for _, v := range meant {
		if v.Readable && site.lacked(v.OID) {
			oids = strconv.AppendInt(append(oids, ','), int64(v.OID), 10)
			counts = strconv.AppendInt(append(counts, ','), site.reads[v.OID], 10)
			values = strconv.AppendInt(append(values, ','), v.Value, 10)
		}
	}
	if oids == nil {
		return ""
	}
	array := func(list []byte, of string) string {
		return "(" + literal("{"+string(list[1:])+"}") + "::pg_catalog." + of + "[])"
	}
	asked := "pg_catalog.concat(0, pg_catalog.current_setting(" + literal(askedSetting) + ", true))::pg_catalog.int8::pg_catalog.oid" // the planner may read it while it is empty
	place := "pg_catalog.array_position(" + array(oids, "oid") + ", " + asked + ")"
	item := func(list []byte) string { return array(list, "int8") + "[" + place + "]" }
	return " WHEN " + place + " IS NOT NULL THEN " + currvalSQL(asked, item(counts), item(values), site)
}

// lastvalWhen gives currval of the sequence last drawn from, which follows a setval and fails without the right.
func (q *Sequences) lastvalWhen(call classify.SequenceCall, site *Site) string {
	site.Renewed = site.Renewed && q.last.OID != 0 // or a setval may have changed it unseen
	test, ok := site.lacksLast(call)
	held := func(v merge.SequenceValue) bool { return !site.lacked(v.OID) }
	if site.Dropped || site.DroppedEarlier {
		test, ok = noneGoneSQL+" AND "+test, ok && site.reads != nil
	}
	switch {
	case !ok, q.last.OID == 0 && (!q.last.Readable || slices.ContainsFunc(q.current, held)):
		return ""
	case q.last.OID == 0:
		return " WHEN " + test + " THEN " + valueSQL(q.last)
	}
	oid := oidSQL(q.last.OID)
	sql := "pg_catalog.currval(" + oid + ")"
	if q.last.Readable && site.lacked(q.last.OID) {
		sql = currvalSQL(oid, strconv.FormatInt(site.reads[q.last.OID], 10), valueSQL(q.last), site)
	}
	return " WHEN " + mayRead(oid) + " IS NOT NULL AND " + test + " THEN " + sql
}
