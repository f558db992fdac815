package carry

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/session/hint"
)

// A probe of the values that a backend has drawn gives "0 value" for lastval, then "OID value" for each currval, each
// without the value if it cannot be read. The scrub's test gives the same, and fails unless all were drawn.

// cautiousProbe catches the error for a value that was not drawn, which would go to the server's log. It takes
// its lock timeout in milliseconds, what to do if nothing was drawn, and its loops. The condition for that, 55000, also
// catches the rest of its class, which includes a lock timeout.
const cautiousProbe = `DO $$DECLARE s pg_catalog.oid := pg_catalog.length(pg_catalog.set_config('lock_timeout', '%d', true)); BEGIN
BEGIN RAISE INFO '0 %%', pg_catalog.lastval();
EXCEPTION WHEN insufficient_privilege THEN RAISE INFO '0'; WHEN lock_not_available THEN RAISE;
WHEN object_not_in_prerequisite_state THEN %s; END;
%s END$$`

// currvalLoop takes an array of sequences, and what to do about one that DDL has locked.
const currvalLoop = `FOREACH s IN ARRAY %s LOOP
  BEGIN RAISE INFO '%% %%', s, pg_catalog.currval(s);
  EXCEPTION WHEN insufficient_privilege THEN RAISE INFO '%%', s;
  WHEN lock_not_available OR deadlock_detected THEN %s;
  WHEN OTHERS THEN NULL; END;
END LOOP;`

// unnamedSQL lists where else a draw is looked for: in all sequences of a small database, and in temporary ones.
// Each costs a lock, so a large database has only its first few looked at.
var unnamedSQL = fmt.Sprintf(`ARRAY((SELECT seqrelid FROM pg_catalog.pg_sequence LIMIT %d) UNION
(SELECT seqrelid FROM pg_catalog.pg_depend JOIN pg_catalog.pg_sequence ON seqrelid = objid WHERE refobjid = pg_catalog.pg_my_temp_schema()
AND refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass LIMIT %[1]d) UNION SELECT pg_catalog.unnest(%%s))`, hint.MaxSequences)

// Draws is where a transaction may have drawn.
type Draws struct {
	Named   []uint32
	Unnamed bool // and anywhere else
	Sets    bool // it calls setval, which sets currval only
}

// ProbeSQL returns the probe that works whatever was drawn. It waits so long for each lock.
func (q *Sequences) ProbeSQL(d Draws, lockWait time.Duration) string {
	ifUndefined, loops := "NULL", fmt.Sprintf(currvalLoop, oidArray(d.Named), "RAISE lock_not_available")
	if d.Unnamed {
		var known []uint32
		for _, v := range q.recent() {
			known = append(known, v.OID)
		}
		if loops += fmt.Sprintf(currvalLoop, fmt.Sprintf(unnamedSQL, oidArray(known)), "RAISE INFO '%', s"); !d.Sets {
			ifUndefined = "RETURN"
		}
	}
	return fmt.Sprintf(cautiousProbe, lockWait.Milliseconds(), ifUndefined, loops)
}

func oidArray(oids []uint32) string {
	return "'{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(oids), "[]"), " ", ",") + "}'::pg_catalog.oid[]"
}

// recent returns the values that a probe for unnamed draws checks.
func (q *Sequences) recent() []merge.SequenceValue {
	return q.current[max(0, len(q.current)-hint.MaxSequences):]
}

// Absorb takes a probe's answer, and returns how many values it held. It passes over other texts.
func (q *Sequences) Absorb(rows [][]string, d Draws) (found int) {
	drewLast := false
	for _, row := range rows {
		for _, text := range row {
			v, ok := parseValue(text)
			if v.Readable {
				found++
			}
			switch {
			case !ok:
				continue
			case v.OID == 0:
				if q.last, drewLast = v, true; d.Unnamed { // any that was not checked may be out of date
					q.current = slices.Clone(q.recent())
				}
				continue
			case v.Readable:
				q.set(v)
			case drewLast || d.Sets:
				q.forget(v.OID)
			}
			if drewLast && q.last.OID == 0 && q.last.Readable == v.Readable && q.last.Value == v.Value {
				q.last = v
			}
		}
	}
	return found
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

// Streak counts how often in a row a kind of transaction has drawn from all its sequences. Then the scrub's test can
// read them, which costs the server a seventh of the probe. A miss puts an error in the server's log, and so is made rare.
type Streak struct{ n atomic.Int32 }

const (
	sureStreak  = 8
	missPenalty = 1000
)

// Streaks has a Streak for each kind of transaction in one database.
type Streaks [1 << 12]Streak

// Of returns the Streak of a kind, which is any hash.
func (all *Streaks) Of(kind uint64) *Streak { return &all[kind%uint64(len(all))] }

// Sure reports whether the next transaction can be expected to draw.
func (s *Streak) Sure() bool { return s.n.Load() == sureStreak }

// Note counts a transaction. Updates that race only choose the other probe.
func (s *Streak) Note(drewAll bool) {
	old := s.n.Load()
	next := min(old, 0)
	switch {
	case drewAll:
		next = min(old+1, sureStreak)
	case old == sureStreak:
		next = -missPenalty
	}
	if next != old {
		s.n.Store(next)
	}
}
