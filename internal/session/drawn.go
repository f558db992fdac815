package session

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"pgcarpool/internal/merge"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// The probes here move the values that a backend has drawn into the session. Each gives "0 value" for
// lastval, then "OID value" for each currval, each without the value if the role may not read it.

// cautiousProbe catches the error for a value that was not drawn, which would go to the server's log. It takes
// its lock timeout in milliseconds, what to do if nothing was drawn, and its loops. The condition for that, 55000, also
// catches the rest of its class, which includes a lock timeout.
const cautiousProbe = `SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = %d; DO $$DECLARE s oid; latest int8; met bool; BEGIN
BEGIN latest := pg_catalog.lastval(); RAISE INFO '0 %%', latest;
EXCEPTION WHEN insufficient_privilege THEN RAISE INFO '0'; WHEN lock_not_available THEN RAISE;
WHEN object_not_in_prerequisite_state THEN %s; END;
%s END$$`

// currvalLoop takes an array of sequences, and the condition on which to stop. It passes over one that DDL has locked
// only if the backend's counts of blocks, which reach.Watch explains, show that it has not been touched.
const currvalLoop = `FOREACH s IN ARRAY %s LOOP
  BEGIN RAISE INFO '%% %%', s, pg_catalog.currval(s); met := met OR pg_catalog.currval(s) = latest; EXIT WHEN %s;
  EXCEPTION WHEN insufficient_privilege THEN RAISE INFO '%%', s;
  WHEN lock_not_available OR deadlock_detected THEN
    IF pg_catalog.pg_stat_get_xact_blocks_fetched(s) > 0
      OR pg_catalog.pg_stat_get_xact_blocks_fetched('pg_catalog.pg_ts_template'::pg_catalog.regclass) = 0 THEN RAISE lock_not_available; END IF;
  WHEN OTHERS THEN NULL; END;
END LOOP;`

// How long a cautious probe waits for each lock. It holds those of the sequences that it has read, so it lets go
// before the default deadlock_timeout could make a migration the victim.
const (
	firstLockWait = time.Millisecond
	laterLockWait = 500 * time.Millisecond
)

// cautiousSQL returns the probe that works whatever was drawn.
func (s *session) cautiousSQL(lockWait time.Duration) string {
	l := s.link
	ifUndefined := "RETURN"
	if l.callsSetval() || s.sequencesNamed() {
		ifUndefined = "NULL" // setval sets currval only
	}
	if s.needsEverySequence() {
		return fmt.Sprintf(cautiousProbe, lockWait.Milliseconds(), ifUndefined,
			fmt.Sprintf(currvalLoop, "ARRAY(SELECT seqrelid FROM pg_catalog.pg_sequence)", "false"))
	}
	oids := strings.ReplaceAll(strings.Trim(fmt.Sprint(l.reach.Sequences), "[]"), " ", ",")
	loops := fmt.Sprintf(currvalLoop, "'{"+oids+"}'::pg_catalog.oid[]", "false")
	if len(l.reach.Namesakes) > 0 {
		// First those on the search path, and the others only until the one that gave lastval is met.
		names := textArray(l.reach.Namesakes)
		visible := "ARRAY(SELECT pg_catalog.to_regclass(pg_catalog.quote_ident(n))::pg_catalog.oid FROM pg_catalog.unnest(" + names + ") n)"
		all := "ARRAY(SELECT oid FROM pg_catalog.pg_class WHERE relkind = 'S' AND relname = ANY (" + names + "::pg_catalog.name[]))"
		loops += fmt.Sprintf(currvalLoop, "pg_catalog.array_remove("+visible+", NULL)", "false") +
			" IF met IS NOT TRUE THEN " + fmt.Sprintf(currvalLoop, all, "met") + " END IF;"
	}
	return fmt.Sprintf(cautiousProbe, lockWait.Milliseconds(), ifUndefined, loops)
}

func (l *link) callsSetval() bool {
	return slices.Contains(l.footprint.Refs, classify.NewRef(classify.Call, "setval"))
}

func (s *session) needsEverySequence() bool {
	return s.link.reach.Effects.Has(classify.Draws|classify.MayHold) || s.holds&holdsTemporary != 0
}

// sequencesNamed reports whether the catalog knows every sequence that may have been drawn.
func (s *session) sequencesNamed() bool {
	return !s.needsEverySequence() && len(s.link.reach.Namesakes) == 0
}

// plainSQL returns the probe that fails unless all the sequences were drawn. Prepared, it costs the server
// far less.
func plainSQL(oids []uint32) string {
	sql := []byte("SELECT '0 ' || pg_catalog.lastval()")
	for _, oid := range oids {
		sql = fmt.Appendf(sql, ", '%d ' || pg_catalog.currval(%[1]d)", oid)
	}
	return string(sql)
}

// probeSequences probes once the transaction has ended.
func (s *session) probeSequences() error {
	probe := s.probeCautiously
	if s.link.replay && s.link.failed {
		probe = s.probeWasted
	}
	found, err := probe()
	s.score(found)
	return err
}

// probeCautiously waits for a locked sequence as long as a statement may wait for a backend.
func (s *session) probeCautiously() (found int, err error) {
	s.m.metrics.probes.sequences.Inc()
	deadline := time.Now().Add(s.m.pool.Patience(pool.Session))
	rows, err := s.ask(s.cautiousSQL(firstLockWait) + "; " + discardSequences)
	for wire.HasCode(err, wire.CodeLockTimeout) && time.Now().Before(deadline) && !s.aborted.Load() {
		rows, err = s.ask(s.cautiousSQL(laterLockWait) + "; " + discardSequences)
	}
	if isRefusal(err) { // as where PL/pgSQL is not allowed; better no value than an old one
		s.sequences, s.link.drawn = sequences{}, true
		return 0, nil
	}
	return s.absorb(rows), err
}

// sureToDraw reports whether transactions of this kind have lately drawn from all the sequences that they reach.
func (s *session) sureToDraw() bool { return s.sequencesNamed() && s.streak().Load() == sureStreak }

// finishSequenceProbe takes the answer to a queued probe. If it failed, settle probes again. The backend keeps
// its values until its next lease, in case the catalog turns out to have changed.
func (s *session) finishSequenceProbe() {
	l := s.link
	if l.replay && l.failed && l.faultCode == "" { // the row never ran, so any values are another client's
		l.answer.rows = nil
	}
	s.score(s.absorb(l.answer.rows))
	l.probed, l.drawn = l.answer.err == nil && l.broken == nil, true
	l.answer = answer{}
}

// score counts a probe that found so many values towards the streak of the transaction's kind.
func (s *session) score(found int) {
	if streak := s.streak(); s.link.failed && !s.link.replay {
		streak.Store(min(streak.Load(), 0))
	} else {
		advance(streak, found > len(s.link.reach.Sequences))
	}
}

func advance(streak *atomic.Int32, drewAll bool) {
	old := streak.Load()
	next := min(old, 0)
	switch {
	case drewAll:
		next = min(old+1, sureStreak)
	case old == sureStreak:
		next = -missPenalty
	}
	if next != old {
		streak.Store(next)
	}
}

// A transaction's kind must have drawn from all its sequences so many times in a row before the plain probe
// is used. A miss puts an error in the server's log, and so is made rare.
const (
	sureStreak  = 8
	missPenalty = 1000
)

// streaks is shared by a node's sessions. Kinds that collide, or updates that race, only choose the other probe.
type streaks [1 << 16]atomic.Int32

// streak tells kinds of transaction apart by their database and the names in them. Replays count
// apart, and their failures count too, since most bad rows draw before they fail.
func (s *session) streak() *atomic.Int32 {
	switch l := s.link; {
	case l.doubtful:
		return s.streakOf("doubtful")
	case l.replay:
		return s.streakOf("replay")
	}
	return s.streakOf("")
}

func (s *session) streakOf(variant string) *atomic.Int32 {
	key := classify.NewRef(classify.Use, s.client.Login.Database) + classify.NewRef(classify.Call, variant)
	for _, ref := range s.link.footprint.Refs {
		key += ref
	}
	return &s.m.streaks[uint64(key^key>>32)%uint64(len(s.m.streaks))]
}

// absorb takes a probe's answer, and returns how many values it held.
func (s *session) absorb(rows [][]string) (found int) {
	q, drewLast := &s.sequences, false
	for _, text := range slices.Concat(rows...) {
		oidText, valueText, _ := strings.Cut(text, " ")
		oid, _ := strconv.ParseUint(oidText, 10, 32)
		value, err := strconv.ParseInt(valueText, 10, 64)
		v := merge.SequenceValue{OID: uint32(oid), Value: value, Readable: err == nil}
		if v.Readable {
			found++
		}
		if v.OID == 0 {
			q.last, q.judged, drewLast = v, s.judgement(), true
			continue
		}
		if v.Readable {
			q.set(v)
		} else if drewLast || s.link.callsSetval() {
			q.forget(v.OID)
		}
		if drewLast && q.last.OID == 0 && q.last.Readable == v.Readable && q.last.Value == v.Value {
			q.last = v
		}
	}
	return found
}
