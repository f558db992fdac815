package carry

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge"
)

// A probe of the values that a backend has drawn gives "0 value" for lastval, then "OID value" for each currval, each
// without the value if it cannot be read.

// cautiousProbe takes statements that catch the error for a value that was not drawn, which would go to the server's log.
// The condition for that error, 55000, also catches the rest of its class, which includes a lock timeout.
const cautiousProbe = `DO $$DECLARE s pg_catalog.oid := pg_catalog.length(pg_catalog.set_config('lock_timeout', '1', true)); BEGIN
PERFORM ` + survivesErrors + `;
%s END$$`

// lastvalBlock fails if lastval's sequence is locked.
const lastvalBlock = `BEGIN RAISE INFO '0 %', pg_catalog.lastval();
EXCEPTION WHEN insufficient_privilege THEN RAISE INFO '0'; WHEN lock_not_available THEN RAISE;
WHEN object_not_in_prerequisite_state THEN s := NULL; END;
`

// fewSequences is how many are locked at a time in case they were drawn from. The server's table of locks is small, and all share it.
const fewSequences = 64

// currvalLoop takes an array of sequences, and what to do about one that DDL has locked.
const currvalLoop = `FOREACH s IN ARRAY %s LOOP
  BEGIN RAISE INFO '%% %%', s, pg_catalog.currval(s);
  EXCEPTION WHEN lock_not_available OR deadlock_detected THEN %s;
  WHEN object_not_in_prerequisite_state THEN NULL; WHEN OTHERS THEN RAISE INFO '%%', s; END;
END LOOP;`

// lastSQL lists the sequence of lastval, which is the only one that the probe has locked so far. It is read first, since
// another may have the same value.
const lastSQL = `ARRAY(SELECT relation FROM pg_catalog.pg_lock_status() WHERE s IS NOT NULL AND relation IS NOT NULL
AND pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid()) AND pg_catalog.texteq(mode, 'RowExclusiveLock'))`

// unnamedSQL lists where else a draw is looked for: in all sequences of a small database, and in temporary ones.
// Each costs a lock, so a large database has only its first few looked at.
var unnamedSQL = fmt.Sprintf(`ARRAY((SELECT seqrelid FROM pg_catalog.pg_sequence LIMIT %d) UNION
(SELECT seqrelid FROM pg_catalog.pg_depend JOIN pg_catalog.pg_sequence ON seqrelid OPERATOR(pg_catalog.=) objid
WHERE refobjid OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema()
AND refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass LIMIT %[1]d))`, fewSequences)

// Draws is where a transaction may have drawn.
type Draws struct {
	Named    []uint32
	Unnamed  bool // and anywhere else
	Computed bool // and that by a computed name, which is worth a look at all sequences
	Drops    bool // and the sequence may be gone, which leaves no sign of the draw

	counted bool // of the session's sequences, it is only in those of read
	read    []uint32
	found   []uint32 // by that look
}

// noneDroppedSQL is true if the backend has made and dropped no sequence since its counts were zeroed.
const noneDroppedSQL = "pg_catalog.int84eq(GREATEST(pg_catalog.pg_stat_get_xact_tuples_inserted(2224::pg_catalog.oid), " +
	"pg_catalog.pg_stat_get_xact_tuples_deleted(2224::pg_catalog.oid)), 0)"

// noneGoneSQL is also true if all that it has made are still there, in its present transaction.
var noneGoneSQL = "(CASE WHEN " + noneDroppedSQL + " THEN true ELSE " + anewSQL(`(pg_catalog.int84eq(pg_catalog.pg_stat_get_xact_tuples_deleted(2224::pg_catalog.oid), 0)
AND pg_catalog.int8eq(pg_catalog.pg_stat_get_xact_tuples_inserted(2224::pg_catalog.oid), (SELECT pg_catalog.count(*) FROM pg_catalog.pg_lock_status()
JOIN pg_catalog.pg_sequence ON seqrelid OPERATOR(pg_catalog.=) relation JOIN pg_catalog.pg_attribute a ON attrelid OPERATOR(pg_catalog.=) relation AND attnum OPERATOR(pg_catalog.=) 1
WHERE pg_catalog.int4le(pg_catalog.age(a.xmin), 0) AND pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid()) AND pg_catalog.texteq(mode, `+literal("AccessExclusiveLock")+"))))") + " END)"

// NarrowingSQL returns the query for Narrow, if that may spare a probe much, or save a value. It lists the sequences that
// were read, and any that were dropped. A pinned backend may also have drawn from its cache, which no count shows.
func (q *Sequences) NarrowingSQL(d Draws, pinned bool) string {
	if (!d.Drops || !q.Any()) && (!d.Unnamed || len(q.current) <= fewSequences) {
		return ""
	}
	doubted := "pg_catalog.int84gt(pg_catalog.pg_stat_get_xact_blocks_fetched(s), 0) OR NOT (SELECT " + noneDroppedSQL + ") AND " + mayRead("s") + " IS NULL"
	if pinned {
		doubted += " OR s OPERATOR(pg_catalog.=) ANY (SELECT seqrelid FROM pg_catalog.pg_sequence WHERE pg_catalog.int84gt(seqcache, 1))"
	}
	return "SELECT " + noneDroppedSQL + ", pg_catalog.array_to_string(ARRAY(SELECT s FROM pg_catalog.unnest(" + OIDArray(oidsOf(q.current)) + ") s WHERE " + doubted + "), ' ')"
}

// Narrow takes that query's row, from a backend whose counts cover the transaction.
func (d *Draws) Narrow(row []string) {
	d.Drops, d.counted, d.read = d.Drops && row[0] != "t", true, parseOIDs(row[1])
}

// SearchSQL is the query for Widen. It lists the sequences whose pages the backend has read, or all unless counted, an expression, is true.
func SearchSQL(counted string) string {
	return "SELECT pg_catalog.array_to_string(ARRAY(SELECT seqrelid FROM pg_catalog.pg_sequence WHERE NOT (SELECT " + counted +
		") OR pg_catalog.int84gt(pg_catalog.pg_stat_get_xact_blocks_fetched(seqrelid), 0) LIMIT " + strconv.Itoa(maxSearched) + "), ' ')"
}

// maxSearched bounds the tries behind one transaction, each of which costs the server a subtransaction.
const maxSearched = 16 * fewSequences

// Widen takes that query's row.
func (d *Draws) Widen(row []string) { d.found = parseOIDs(row[0]) }

func parseOIDs(list string) (oids []uint32) {
	for text := range strings.FieldsSeq(list) {
		v, _ := parseValue(text)
		oids = append(oids, v.OID)
	}
	return oids
}

// Insistence says for which locked sequences a probe fails. It forgets the values of all others that are locked.
type Insistence uint8

// The degrees of Insistence.
const (
	OnNamed Insistence = iota
	OnDrawn            // those of which the backend still shows a draw
)

// ProbeSQL returns the probe that works whatever was drawn, in parts that each need a transaction. It waits for no lock.
func (q *Sequences) ProbeSQL(d Draws, insists Insistence) (parts []string) {
	const fail, forget = "RAISE lock_not_available", "RAISE INFO '%', s"
	const failIfRead = "IF pg_catalog.int84gt(pg_catalog.pg_stat_get_xact_blocks_fetched(s), 0) THEN " + fail + "; END IF; "
	namedLocked := [...]string{OnNamed: fail, OnDrawn: failIfRead + forget}[insists]
	body, named := lastvalBlock, d.Named
	if d.Unnamed || len(named) > 1 {
		body += fmt.Sprintf(currvalLoop, lastSQL, namedLocked)
	}
	var known []uint32
	if d.Unnamed && d.counted {
		known = d.read
	} else if d.Unnamed {
		known = oidsOf(q.current)
	}
	if d.found != nil {
		known = slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, d.found))))
	}
	addFew := func(oids []uint32, locked string) (rest []uint32) {
		n := min(len(oids), fewSequences)
		if n > 0 {
			body += fmt.Sprintf(currvalLoop, OIDArray(oids[:n]), locked)
		}
		return oids[n:]
	}
	for ; parts == nil || len(named)+len(known) > 0; body = "" {
		if named, known = addFew(named, namedLocked), addFew(known, forget); d.Unnamed && parts == nil {
			body += fmt.Sprintf(currvalLoop, unnamedSQL, forget)
		}
		parts = append(parts, fmt.Sprintf(cautiousProbe, body))
	}
	return parts
}

func oidsOf(values []merge.SequenceValue) (oids []uint32) {
	for _, v := range values {
		oids = append(oids, v.OID)
	}
	return oids
}

// OIDArray returns a constant of SQL.
func OIDArray(oids []uint32) string {
	return "'{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(oids), "[]"), " ", ",") + "}'::pg_catalog.oid[]"
}

// Absorb takes a probe's answer, and forgets each value that it leaves in doubt. It passes over other texts.
func (q *Sequences) Absorb(rows [][]string) {
	drewLast := false
	for _, text := range slices.Concat(rows...) {
		v, ok := parseValue(text)
		if !ok {
			continue
		}
		switch {
		case v.OID == 0:
			q.last, drewLast = v, true
			continue
		case v.Readable:
			q.set(v)
		default:
			q.forget(v.OID)
		}
		switch {
		case q.last.OID != 0:
		case !drewLast: // setval may have changed it
			q.last.Readable = false
		case q.last.Readable == v.Readable && q.last.Value == v.Value:
			q.last = v
		}
	}
}

// HasUnreadable reports whether a probe's answer lacks a value.
func HasUnreadable(rows [][]string) bool {
	return slices.ContainsFunc(slices.Concat(rows...), func(text string) bool {
		v, ok := parseValue(text)
		return ok && !v.Readable
	})
}

// Complete fills the gaps of a probe's answer from that of the same probe under another role. What that lacks was not drawn.
func Complete(rows, others [][]string) [][]string {
	byOID := map[uint32]string{}
	for _, text := range slices.Concat(others...) {
		if v, ok := parseValue(text); ok {
			byOID[v.OID] = text
		}
	}
	texts := slices.Concat(rows...)
	for i, text := range texts {
		if v, ok := parseValue(text); ok && !v.Readable {
			texts[i] = byOID[v.OID]
		}
	}
	return [][]string{texts}
}

func parseValue(text string) (v merge.SequenceValue, ok bool) {
	if text == "" || text[0] > '9' {
		return v, false
	}
	oidText, valueText, _ := strings.Cut(text, " ")
	oid, err := strconv.ParseUint(oidText, 10, 32)
	if err != nil {
		return v, false
	}
	value, err := strconv.ParseInt(valueText, 10, 64)
	return merge.SequenceValue{OID: uint32(oid), Value: value, Readable: err == nil}, true
}
