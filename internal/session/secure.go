package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/hint"
	"pgcarpool/internal/session/lease"
	"pgcarpool/internal/session/prepared"
	"pgcarpool/internal/upstream/backend"
)

// A commit's success waits for a barrier, unless the server shows that none is needed. The hint only picks the questions.
// It is checked first, and code that it cannot read is taken to do the worst.

var errUnreplicated = errors.New("the commit stopped waiting for a standby")

// doubts is the ways in which what has been committed may not be durable.
type doubts uint8

const (
	lowLevel      doubts = 1 << iota // the session's level may have been low for a write
	loweredSoon                      // code may have lowered the level of a write that no raise has followed
	loweredLate                      // a deferred trigger may have lowered it after the raise
	notWaited                        // a success may rest on a commit that has not waited
	skippedUnseen                    // the same, if code that cannot be read has skipped a row
)

// ofLog reports whether the state of the server's log may end the doubts.
func (d doubts) ofLog() bool { return d&^(lowLevel|loweredSoon|skippedUnseen) == 0 }

// doubts judges what has been committed by the reach of its statements.
func (l *link) doubts(r *hint.Reach) doubts { return l.doubtsOf(l.committed, r) }

func (l *link) doubtsOf(c deeds, r *hint.Reach) (d doubts) {
	if c == 0 {
		return 0
	}
	inText := c&vouched != 0 || l.hidesSkips || c&(commanded|raisedIdle) != 0 && r.Effects.Has(classify.Skips)
	if inText || c != raisedClean && r.SkipsWithin() && (c&^(raisedClean|raisedChange) != 0 || r.FillsWhatItChanges()) {
		d |= notWaited
	}
	if r.RunsUnseen() && (c&(unraised|raisedChange|raisedIdle) != 0 || c&declared != 0 && r.Effects.Has(classify.Holds)) {
		d |= skippedUnseen
	}
	lowers := r.Unreadable() || r.Effects.Has(classify.Relaxes)
	if c&(commanded|changed) != 0 || c&queried != 0 && r.MayWrite() {
		if d |= lowLevel; lowers || r.Effects.Has(classify.Resets) {
			d |= loweredSoon
		}
	}
	if c&raisedWrite != 0 && lowers {
		d |= loweredLate
	}
	return d
}

// inDoubt reports whether, as far as the hint knows, something has been committed and may not be durable.
func (l *link) inDoubt() bool { return l.doubts(&l.reach) != 0 }

// lateDoubts returns the doubts that show once the hint has been compared with the server's definitions. Where those cannot be had,
// the hint must do.
func (s *session) lateDoubts() (d doubts) {
	l := s.link
	calls, scrubbing := l.reach.CallsDefined(), s.lease.Phase() == lease.Scrubbing
	if l.committed == raisedClean || l.committed == raisedClean|declared && !calls || l.reach.Size() == 0 || scrubbing && s.exchange() == nil && s.lease.Progress() == lease.Confirmed {
		return 0
	}
	defer func(ofScrub answer) { l.answer = ofScrub }(l.answer)
	tripped := scrubbing && l.tripped()         // it may have run a definition that neither hint has
	rests := l.committed&unraised != 0 && calls // on what a function is known to do
	known := false
	if l.broken == nil {
		d, known = s.presentDoubts(s.askCatalog)
	}
	for i := 0; i < askAttempts && !known && rests && l.broken != nil; i++ {
		d, known = s.presentDoubts(s.aside())
	}
	if tripped && l.committed&raisedWrite != 0 {
		d |= loweredLate
	}
	if rests && (tripped || !known && l.broken != nil) {
		d |= lowLevel | loweredSoon
	}
	return d
}

// presentDoubts judges by the definitions that the server has now, and reports whether it could read them.
func (s *session) presentDoubts(ask hint.Ask) (d doubts, known bool) {
	l := s.link
	var all classify.Footprint
	if all.Add(&l.footprint); l.runs { // what temporary definitions name
		all.AddPossible(&l.possible)
	}
	if !s.refresh(ask, &all, l.reach.Schemas, hint.Now()) {
		return 0, false
	}
	now := hint.Reach{State: classify.State{Schemas: slices.Clone(l.reach.Schemas)}}
	s.catalog.Widen(&all, s.path, &now)
	return l.doubts(&now), true
}

// secure ends any doubt about what has been committed, on a backend that has answered its client's whole request.
func (s *session) secure() error {
	l := s.link
	if l.committed == 0 {
		return nil
	}
	if s.widen(); s.tx != wire.TxIdle {
		return s.secureOpen()
	}
	before, d := l.mark, l.doubts(&l.reach)
	err := s.settle(d, before)
	if err == nil && l.committed != 0 {
		err = s.settle(s.lateDoubts()&^d, before)
	}
	if err != nil {
		l.committed |= vouched // so that the loss is uncertain
		return err
	}
	l.committed = 0
	return nil
}

// settle ends some doubts on an idle backend. If that takes a barrier, nothing is left in l.committed.
func (s *session) settle(d doubts, before mark) error {
	l := s.link
	if d == 0 {
		return nil
	}
	if err := s.exchange(); err != nil { // of a scrub
		return err
	}
	defer func(ofScrub answer) { l.answer = ofScrub }(l.answer)
	if d = s.dispel(d, before, s.ask); d == 0 || d.ofLog() && holds(s.ask, before.settledSQL(d)) {
		return nil
	}
	// The client's own cancel has come too late for what is committed. Anybody else's is meant to end the wait.
	for !l.interrupted || s.cancelled.Load() {
		l.interrupted = false
		if err := backend.Barrier(func(sql string) error { _, err := s.ask(sql); return err }); err != nil {
			return l.lose(err)
		} else if !l.interrupted {
			l.committed = 0
			return nil
		}
	}
	return l.lose(errUnreplicated)
}

// asker runs a query of the session's own.
type asker func(sql string) ([][]string, error)

func holds(ask asker, condition string) bool {
	rows, _ := ask("SELECT 1 WHERE " + condition)
	return len(rows) == 1
}

// dispel returns the doubts that are left once the client's backend has been asked.
func (s *session) dispel(d doubts, before mark, ask asker) doubts {
	if d&loweredLate != 0 && holds(ask, nothingDeferredSQL) {
		d &^= loweredLate
	}
	if d == lowLevel && s.levelWasHigh(before, ask) {
		return 0
	}
	return d
}

// nothingDeferredSQL is true if none of the user's code can have run within a commit.
const nothingDeferredSQL = `NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgdeferrable AND NOT tgisinternal)
AND NOT EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable)`

// mark is what a backend has said at some time before its present transactions began.
type mark struct {
	loaded  string // when it had last read its configuration
	standby bool   // whether that named a synchronous standby
	xmax    uint64 // no lower ID can have been given to them; zero if there is no mark
}

// markSQL returns whether a commit would wait for all it should, and a mark.
const markSQL = `SELECT pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) ANY ('{on,remote_apply}')
AND pg_catalog.textne(pg_catalog.current_setting('client_min_messages'), 'error'),
pg_catalog.date_part('epoch', pg_catalog.pg_conf_load_time()), pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot()),
pg_catalog.textne(pg_catalog.current_setting('synchronous_standby_names'), '')`

// takeMark reports whether the session's level is high enough, and when the backend has last read its configuration.
func (s *session) takeMark(ask asker) (high bool, loaded string) {
	rows, _ := ask(markSQL)
	if len(rows) != 1 || len(rows[0]) != 4 {
		return false, ""
	}
	if xmax, err := strconv.ParseUint(rows[0][2], 10, 64); err == nil && s.tx == wire.TxIdle {
		s.link.mark = mark{rows[0][1], rows[0][3] == "t", xmax}
	}
	return rows[0][0] == "t", rows[0][1]
}

// neverReloadedSQL is true if the backend has the configuration that it started with.
const neverReloadedSQL = `EXISTS (SELECT FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())
WHERE backend_start OPERATOR(pg_catalog.>) pg_catalog.pg_conf_load_time())`

// levelWasHigh reports whether the session's level has been high enough since a mark.
func (s *session) levelWasHigh(before mark, ask asker) bool {
	high, loaded := s.takeMark(ask)
	return high && (loaded == before.loaded || holds(ask, neverReloadedSQL))
}

// settledSQL is true if no commit since the mark needs a barrier. Without a synchronous standby, that is so once the log is
// on the disk. With one it is so if nobody has committed, as is the rule while the standby is away: a commit that waits for it
// counts as in progress. So a statement that has written nothing does not wait for an absent standby.
// A skipped row may be older than the mark, though.
func (m mark) settledSQL(d doubts) string {
	const most = 100_000 // transactions to look at
	return fmt.Sprintf(`CASE WHEN pg_catalog.pg_is_in_recovery() THEN true
WHEN pg_catalog.texteq(pg_catalog.current_setting('synchronous_standby_names'), '')
THEN pg_catalog.pg_current_wal_insert_lsn() OPERATOR(pg_catalog.<=) pg_catalog.pg_current_wal_flush_lsn()
ELSE (SELECT CASE WHEN %[1]t AND pg_catalog.int8lt(latest, %[3]d) THEN NOT EXISTS (SELECT FROM pg_catalog.generate_series(%[2]d::pg_catalog.int8, latest) id
  WHERE pg_catalog.textne(pg_catalog.pg_xact_status(id::pg_catalog.text::pg_catalog.xid8), 'committed') IS NOT TRUE) END
  FROM pg_catalog.int8mi(pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::pg_catalog.text::pg_catalog.int8, 1) latest) END`,
		m.xmax != 0 && d&skippedUnseen == 0, m.xmax, m.xmax+most)
}

// markAhead takes a mark ahead of a request whose first text may commit with no raise. An older one would do, at the price of a barrier
// after any reload or commit since.
func (s *session) markAhead(first *prepared.Statement, params [][]byte) error {
	l, summary := s.link, s.summaryOf(first)
	if summary.Opens && !summary.Has(classify.Commit) || l.ops.Head() != nil {
		return nil
	}
	commands := (summary.Runs || summary.Analysed) && (summary.Count > 1 || !summary.Plannable)
	if r := s.resolve(first, params); !commands && !r.MayWrite() && !r.CallsDefined() {
		return nil
	}
	if s.takeMark(s.ask); l.broken != nil {
		return errBackendLost
	} else if s.cancelled.Load() {
		l.fail(errCancelled())
	}
	return nil
}

// needsRaise reports whether a Query that has had its mark is a read which only a raise can spare the wait for a standby.
func (s *session) needsRaise(query *prepared.Statement) bool {
	text := query.Summary
	return s.link.mark.standby && s.link.ops.Head() == nil && text.Count == 1 && text.Plannable && !text.Params && !text.Does(classify.Write) &&
		s.resolve(query, nil).RunsUnseen()
}

// secureMidPipeline is secure for a pipeline whose last message has ended a transaction. A Sync then changes nothing.
func (s *session) secureMidPipeline() error {
	l := s.link
	if !l.inDoubt() || !l.completed || l.executed || s.inBlock() || s.skipping {
		return nil
	}
	l.sync(op{hidden: true})
	if err := s.exchange(); err != nil {
		return err
	}
	return s.secure()
}

// secureOpen is secure for a backend that is in its next transaction.
func (s *session) secureOpen() error {
	l := s.link
	d := l.doubts(&l.reach)
	if l.committed&unraised != 0 { // the hint cannot be checked here
		d |= lowLevel
	} else if d == 0 && l.committed&(raisedChange|raisedIdle) != 0 { // a trigger may have begun to skip rows
		d, _ = s.presentDoubts(s.aside())
	}
	if d == 0 {
		l.committed = 0
		return nil
	}
	l.committed |= vouched
	if err := s.exchange(); err != nil { // of a scrub
		return err
	}
	// A query in the client's transaction takes its snapshot, after which SET TRANSACTION fails. So that comes last.
	switch err := s.barrierAside(d); {
	case err == nil:
	case l.chained && l.completed && s.tx == wire.TxOpen && s.lacksAside(err):
		if err := s.settleBetween(d | loweredSoon); err != nil { // whatever the hint says
			return l.lose(err)
		}
	case !s.readsCommitted() || s.dispel(d, l.mark, s.askWithin) != 0 || s.tx != wire.TxOpen:
		return l.lose(err)
	}
	l.committed, l.interrupted = 0, false
	return nil
}

// lacksAside reports whether barrierAside has failed for a connection limit, a missing right, or a primary that the pool has left.
func (s *session) lacksAside(err error) bool {
	return errors.Is(err, context.Canceled) && s.ctx.Err() == nil || wire.HasCode(err, "53300") || wire.HasCode(err, "42501") ||
		wire.HasCode(err, "57P03") && s.m.pool.Down()
}

// settleBetween is settle for a backend whose transaction has done nothing yet. It ends that, and afterwards begins one like it.
func (s *session) settleBetween(d doubts) error {
	begin := []byte("BEGIN")
	for _, name := range []string{"transaction_isolation", "transaction_read_only", "transaction_deferrable"} {
		rows, err := s.askWithin("SHOW " + name) // which takes no snapshot
		if err != nil || len(rows) != 1 {
			return cmp.Or(err, wire.ErrMalformed)
		}
		begin = fmt.Appendf(begin, "; SET LOCAL %s = '%s'", name, rows[0][0])
	}
	if _, err := s.askWithin("COMMIT"); err != nil {
		return err
	}
	if err := s.settle(d, s.link.mark); err != nil {
		return err
	}
	// An error would undo SET LOCAL, but not the modes that a chain has passed on.
	s.link.query(append(begin, "; COMMIT AND CHAIN"...), op{hidden: true, asked: true})
	_, err := s.takeAnswer()
	return err
}

// readsCommitted reports whether the client's transaction is sound, and gives each statement a snapshot of its own.
func (s *session) readsCommitted() bool {
	if s.tx != wire.TxOpen {
		return false
	}
	rows, _ := s.askWithin("SHOW transaction_isolation")
	return len(rows) == 1 && rows[0][0] == "read committed"
}

// askWithin is an asker that spares the portals of the client's transaction.
func (s *session) askWithin(sql string) ([][]string, error) {
	own := op{hidden: true, asked: true}
	s.link.runAs(sql, own)
	s.link.sync(own)
	return s.takeAnswer()
}

// secureAside is secure for a backend that is busy.
func (s *session) secureAside() error {
	l := s.link
	if l == nil || !l.inDoubt() {
		return nil
	}
	if err := s.barrierAside(l.doubts(&l.reach)); err != nil {
		return l.lose(err)
	}
	l.committed, l.interrupted = 0, false
	return nil
}

// barrierAside has another backend make up for some doubts. Its word counts only if the server still has the client's backend,
// and so has not lost the commit in a crash.
func (s *session) barrierAside(d doubts) error {
	l := s.link
	if l.broken != nil || l.interrupted && !s.cancelled.Load() {
		return errUnreplicated
	}
	ask := func(sql string) ([][]string, error) {
		rows, err := s.scriptAside(fmt.Sprintf("%s; SELECT 1, 2 FROM pg_catalog.pg_stat_get_activity(%d)", sql, l.conn.PID))
		if n := len(rows) - 1; err == nil && n >= 0 && len(rows[n]) == 2 {
			return rows[:n], nil
		}
		return nil, cmp.Or(err, errBackendLost)
	}
	if d.ofLog() {
		if rows, err := ask(backend.Undeferred + "; SELECT 1 WHERE " + l.mark.settledSQL(d)); len(rows) == 1 {
			return nil
		} else if err != nil && asServerError(err).Class() != "42" {
			return err
		}
	}
	return backend.Barrier(func(sql string) error { _, err := ask(sql); return err })
}

// scriptAside runs statements on another backend. If they outlast a look-up, as while the standby is away, they run again
// on one that a client could have had, for as long as the client stays.
func (s *session) scriptAside(sql string) ([][]string, error) {
	rows, err := s.m.pool.ScriptAs(s.ctx, s.client.Login, sql)
	for again := s.m.pool.Outlasted(err); again; {
		ctx := s.waitContext()
		if s.ctx.Err() != nil || s.aborted.Load() || s.killed.Load() {
			break
		}
		rows, err = s.m.pool.ScriptAsSession(ctx, s.fullLogin(), sql)
		again = err != nil && ctx.Err() != nil // a cancel has come too late for what is committed
	}
	return rows, err
}
