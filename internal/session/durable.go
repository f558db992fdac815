package session

import (
	"bytes"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/upstream/backend"
)

// No success leaves before its commit is durable. Where a statement fits in just before the commit, that raises the
// commit's level, and says whether anything was written. This file records what has been committed, and how. See
// secure.go for what follows from it.

// deeds is what the statements of some transactions have done.
type deeds uint8

const (
	queried     deeds = 1 << iota // run a query, and no raise has followed
	commanded                     // run a command that writes if it finds work, and no raise has followed
	changed                       // the same, for an UPDATE or a DELETE
	raisedRead                    // by the raise's word, stored nothing
	raisedClean                   // and tried no insert either
	raisedWrite                   // by the raise's word, stored something
	vouched                       // said that a row is there, and not waited for it

	unraised = queried | commanded | changed
)

// durability is what the replies so far have shown of a backend's commits.
type durability struct {
	open      deeds // since the last commit
	split     deeds // those among them that a statement may have committed by itself, which no rollback undoes
	committed deeds // and not yet been shown to be durable

	hidesSkips  bool // a text may skip a row, and not show that in its tag
	rolledBack  bool // the last command was a ROLLBACK, or has failed
	interrupted bool // a commit has stopped waiting for its standby
	muted       bool // until the commit, the server sends warnings that the client has turned off
	chained     bool // nothing but a BEGIN has followed the last COMMIT
	completed   bool // the last reply for the client has ended a statement
}

const (
	raiseSQL = `SELECT pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL,
pg_catalog.texteq(pg_catalog.current_setting('client_min_messages'), 'error'), ` + backend.DurableCondition

	// targetsSQL counts the tables that the transaction has meant to write, as an insert does even if it skips its rows.
	targetsSQL = `(SELECT pg_catalog.count(*) FROM pg_catalog.pg_lock_status() WHERE CASE
WHEN pg_catalog.texteq(mode, 'RowExclusiveLock') AND pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid())
THEN pg_catalog.pg_index_has_property(relation, 'clusterable') IS NULL END)`
)

// raiseLevel queues the last statement of a transaction that is about to commit.
func (l *link) raiseLevel() {
	sql := raiseSQL
	if l.reach.Unreadable() || l.reach.SkipsWithin() {
		sql += ", " + targetsSQL
	}
	l.runAs(sql, op{hidden: true, raises: true})
}

// raiseForCommit is raiseLevel for the COMMIT of a block.
func (l *link) raiseForCommit() {
	if l.runs || l.reach.MayWrite() {
		l.raiseLevel()
	}
}

// levelRaised takes the row of raiseLevel's statement.
func (l *link) levelRaised(body []byte) error {
	row, err := backend.TextRow(body)
	if err != nil || len(row) < 3 {
		return l.lose(wire.ErrMalformed)
	}
	onlyChanged := l.open&unraised == changed
	switch l.open &^= unraised; {
	case row[0] == "t":
		l.open |= raisedWrite
	case len(row) == 3:
		l.open |= raisedRead
	case row[3] == "0", row[3] == "1" && onlyChanged:
		l.open |= raisedClean
	default:
		l.open |= vouched
	}
	l.muted = row[1] == "t"
	return nil
}

// noteSkips takes a text that is about to run.
func (d *durability) noteSkips(summary *classify.Summary) {
	if summary.Effects.Has(classify.Skips) && summary.Only() != classify.Insert {
		d.hidesSkips = d.hidesSkips || summary.Does(classify.Fill) || summary.Effects.Has(classify.Dynamic)
	}
}

// noteResult takes the tag of a client's statement that has succeeded.
func (l *link) noteResult(o *op, tag []byte) {
	tag = bytes.TrimSuffix(tag, []byte{0})
	verb, _, _ := bytes.Cut(tag, []byte{' '})
	l.rolledBack = string(tag) == "ROLLBACK"
	l.chained = string(tag) == "COMMIT" || l.chained && (string(verb) == "BEGIN" || string(verb) == "START")
	if bytes.HasSuffix(tag, []byte(" PREPARED")) || string(tag) == "PREPARE TRANSACTION" {
		l.mark.xmax = 0 // no new commit shows for these
	}
	switch string(tag) {
	case "COMMIT", "PREPARE TRANSACTION":
		l.noteCommit()
		return
	case "ALTER SYSTEM", "ROLLBACK":
		return
	case "INSERT 0 0": // the commit of the row that it met may not have waited, and its own will not either
		l.open |= vouched
		return
	}
	switch string(verb) {
	case "BEGIN", "START", "SAVEPOINT", "RELEASE", "SET", "RESET", "SHOW", "PREPARE", "DEALLOCATE", "DISCARD", "CLOSE", "LOCK",
		"LISTEN", "UNLISTEN", "NOTIFY", "LOAD", "CHECKPOINT", "VACUUM", "ANALYZE":
	case "INSERT":
		l.open |= commanded
	case "UPDATE", "DELETE":
		l.open |= changed | l.innerInsert(o, verb)
	case "MERGE", "EXPLAIN":
		l.open |= commanded | l.innerInsert(o, verb)
	case "DECLARE": // a held cursor runs within the commit, so the raise cannot call the transaction clean
		l.open |= queried | raisedRead | l.innerInsert(o, verb)
	case "SELECT", "FETCH", "MOVE", "COPY":
		l.open |= queried | l.innerInsert(o, verb)
	default: // CALL, DO and DDL
		if l.open |= commanded; o.splits {
			l.split |= l.open
		}
	}
}

// innerInsert returns what an INSERT in a statement's WITH may have done, since the tag does not tell.
func (l *link) innerInsert(o *op, verb []byte) deeds {
	has := func(v classify.Verb) bool { return o.stmt != nil && o.stmt.Summary.Has(v) }
	inserts := l.isLone() || has(classify.Insert)
	if inserts && string(verb) == "SELECT" || (inserts || has(classify.Execute)) && l.reach.Effects.Has(classify.Skips) {
		return vouched
	}
	return 0
}

func (d *durability) noteCommit() {
	d.committed |= d.open | d.split
	d.open, d.split, d.muted = 0, 0, false
}

// noteReady takes the end of a request.
func (d *durability) noteReady(tx byte) {
	d.committed, d.split = d.committed|d.split, 0
	if tx != wire.TxIdle {
		return
	}
	if d.rolledBack {
		d.open = 0
	}
	d.noteCommit()
}
