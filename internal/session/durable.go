package session

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/lease"
	"pgcarpool/internal/upstream/backend"
)

// No success leaves before its commit is durable. Where a statement fits in just before the commit, that raises the
// commit's level. Any other commit of a write leaves a doubt, and no reply is sent until the server has shown that its
// level was high enough, or a barrier has made up for it.

var errUnreplicated = errors.New("the commit stopped waiting for a standby")

// doubt is why a success cannot be passed on as it is. Each kind needs at least what the one before it needs.
type doubt uint8

const (
	noDoubt        doubt = iota
	mayHaveWritten       // in the transaction that is open, or was last
	mayHaveSplit         // and perhaps in transactions of its own, as a procedure can
	needsBarrier         // whatever the session's level is
)

// durability is what the replies so far have shown of a backend's commits.
type durability struct {
	split           bool  // a statement may have committed by itself, which no later rollback undoes
	open, committed doubt // about the statements since the last commit, and about those before it
	unraised        bool  // a statement has succeeded since the level was last raised
	rolledBack      bool  // the last command was a ROLLBACK
	interrupted     bool  // a commit has stopped waiting for its standby
	muted           bool  // until the commit, the server sends warnings that the client has turned off
	completed       bool  // the last reply for the client has ended a statement
}

const raiseLevelSQL = `SELECT pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL,
pg_catalog.texteq(pg_catalog.current_setting('client_min_messages'), 'error'), ` + backend.DurableCondition

// raiseLevel queues the last statement of a transaction that is about to commit.
func (l *link) raiseLevel() {
	if l.runs {
		l.runAs(raiseLevelSQL, op{hidden: true, raises: true})
	}
}

// levelRaised takes the row of raiseLevelSQL.
func (l *link) levelRaised(body []byte) error {
	row, err := backend.TextRow(body)
	if err != nil || len(row) != 3 {
		return l.lose(wire.ErrMalformed)
	}
	// A deferred trigger runs later still, and may lower the level again. The commit settles no doubt about an earlier
	// one: even with an ID it waits for nothing, unless it has written to the log.
	if wrote := row[0] == "t"; wrote && l.reach.Effects.Has(classify.Relaxes) {
		l.open = needsBarrier
	} else if l.open == mayHaveWritten {
		l.open = noDoubt
	}
	l.muted, l.unraised = row[1] == "t", false
	return nil
}

// noteResult takes the tag of a client's statement that has succeeded. inserts says that it may have held an INSERT.
func (l *link) noteResult(o *op, tag []byte, inserts bool) {
	tag = bytes.TrimSuffix(tag, []byte{0})
	verb, _, _ := bytes.Cut(tag, []byte{' '})
	l.rolledBack = string(tag) == "ROLLBACK"
	switch string(tag) {
	case "COMMIT", "PREPARE TRANSACTION":
		l.noteCommit()
		return
	case "ALTER SYSTEM", "ROLLBACK":
		return
	case "INSERT 0 0": // it may vouch for a rival row whose commit has not waited, and its own commit will not either
		l.open = needsBarrier
		return
	}
	l.unraised = true
	switch string(verb) {
	case "BEGIN", "START", "SAVEPOINT", "RELEASE", "SET", "RESET", "SHOW", "PREPARE", "DEALLOCATE", "DISCARD", "CLOSE", "LOCK",
		"LISTEN", "UNLISTEN", "NOTIFY", "LOAD", "CHECKPOINT", "VACUUM", "ANALYZE":
	case "INSERT", "UPDATE", "DELETE", "MERGE":
		l.open = max(l.open, mayHaveWritten)
	case "SELECT", "FETCH", "MOVE", "DECLARE", "EXPLAIN", "COPY":
		if inserts && string(verb) == "SELECT" || l.reach.CallsSkipping() {
			l.open = needsBarrier
		} else if l.open == noDoubt && l.reach.MayWrite() {
			l.open = mayHaveWritten
		}
	case "CALL", "DO":
		if l.open, l.split = max(l.open, mayHaveSplit), l.split || o.splits; l.reach.Effects.Has(classify.Skips) {
			l.open = needsBarrier
		}
	default:
		l.open, l.split = max(l.open, mayHaveSplit), l.split || o.splits
	}
}

func (d *durability) noteCommit() {
	d.committed, d.open, d.muted = max(d.committed, d.open), noDoubt, false
}

// noteIdle takes the end of a request that has left no transaction open.
func (d *durability) noteIdle() {
	if d.rolledBack && !d.split {
		d.open = noDoubt
	}
	d.split = false
	d.noteCommit()
}

// levelSQL tells whether a commit has waited for all it should, unless the backend has since read its configuration.
const levelSQL = `SELECT pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) ANY ('{on,remote_apply}')
AND pg_catalog.textne(pg_catalog.current_setting('client_min_messages'), 'error'), pg_catalog.date_part('epoch', pg_catalog.pg_conf_load_time())`

// neverReloadedSQL returns a row if the backend has the configuration that it started with.
const neverReloadedSQL = `SELECT 1 FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())
WHERE backend_start OPERATOR(pg_catalog.>) pg_catalog.pg_conf_load_time()`

// askLevel reports whether the level is high enough now, and notes when the backend has last read its configuration.
func (s *session) askLevel() bool {
	rows, _ := s.ask(levelSQL)
	if len(rows) != 1 || len(rows[0]) != 2 {
		return false
	}
	s.link.configLoaded, s.link.levelAsked = rows[0][1], time.Now()
	return rows[0][0] == "t"
}

// levelWasHigh reports whether the commits since the last askLevel have waited for all they should.
func (s *session) levelWasHigh() bool {
	loaded := s.link.configLoaded
	if high := s.askLevel(); !high || loaded == s.link.configLoaded {
		return high
	}
	rows, _ := s.ask(neverReloadedSQL)
	return len(rows) == 1
}

// levelAge is how old the last askLevel may be when a Query begins that may commit a write.
const levelAge = time.Second

// askLevelAhead lets an idle backend catch up on a reload before such a Query. One that is found only afterwards
// costs a barrier, which waits for the standby even if nothing was written. It reports whether the Query is to run.
func (s *session) askLevelAhead(summary *classify.Summary) bool {
	l := s.link
	if s.tx != wire.TxIdle || l.ops.Head() != nil || summary.Opens || time.Since(l.levelAsked) < levelAge {
		return true
	}
	if s.widen(); summary.Plannable && !l.reach.MayWrite() {
		return true
	}
	if s.askLevel(); s.cancelled.Load() {
		l.fail(errCancelled())
		return false
	}
	return true
}

// secure ends any doubt about what has been committed, on a backend that has answered its client's whole request.
func (s *session) secure() error {
	l := s.link
	// What a function does is known from the hint, and only the scrub's test shows that to be up to date.
	if l.unraised && !l.rolledBack && s.tx == wire.TxIdle && s.lease.Phase() == lease.Scrubbing && l.reach.Calls() &&
		s.exchange() == nil && l.tripped() {
		if l.committed = max(l.committed, mayHaveWritten); l.reach.CallsDefined() {
			l.committed = needsBarrier
		}
	}
	if l.committed == noDoubt || s.tx != wire.TxIdle {
		return s.secureAside()
	}
	if err := s.exchange(); err != nil { // of a scrub
		return err
	}
	defer func(ofScrub answer) { l.answer = ofScrub }(l.answer)
	if l.committed != needsBarrier && !l.reach.Effects.Has(classify.Relaxes|classify.Resets) && s.levelWasHigh() {
		l.committed = noDoubt
		return nil
	}
	// The client's own cancel has come too late for what is committed. Anybody else's is meant to end the wait.
	for !l.interrupted || s.cancelled.Load() {
		l.interrupted = false
		if err := backend.Barrier(func(sql string) error { _, err := s.ask(sql); return err }); err != nil {
			return l.lose(err)
		} else if !l.interrupted {
			l.committed = noDoubt
			return nil
		}
	}
	return l.lose(errUnreplicated)
}

// secureAside is secure for a backend that is busy or in its next transaction. Another backend's barrier counts only if
// the server still has the first, and so has not lost the commit in a crash.
func (s *session) secureAside() error {
	l := s.link
	if l == nil || l.committed == noDoubt {
		return nil
	}
	if l.broken != nil || l.interrupted && !s.cancelled.Load() {
		return l.lose(errUnreplicated)
	}
	err := backend.Barrier(func(sql string) error {
		rows, err := s.m.pool.ScriptAs(s.ctx, s.client.Login, fmt.Sprintf("%s; SELECT 1, 2 FROM pg_catalog.pg_stat_get_activity(%d)", sql, l.conn.PID))
		if err == nil && len(rows[len(rows)-1]) != 2 {
			return errBackendLost
		}
		return err
	})
	if err != nil {
		return l.lose(err)
	}
	l.committed, l.interrupted = noDoubt, false
	return nil
}
