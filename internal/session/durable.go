package session

import (
	"bytes"
	"strconv"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/upstream/backend"
)

// No success leaves before its commit is durable. Where a statement fits in just before the commit, that raises the
// commit's level, and says whether anything was written. This file records what has been committed, and how. See
// secure.go for what follows from it.

// deeds is what the statements of some transactions have done.
type deeds uint16

const (
	queried      deeds = 1 << iota // run a query, and no raise has followed
	commanded                      // run a command that writes if it finds work, and no raise has followed
	changed                        // the same, for an UPDATE or a DELETE
	declared                       // declared a cursor, which may run within the commit
	raisedClean                    // by the raise's word, meant to write to no table
	raisedChange                   // by the raise's word, stored nothing, and meant to write only to the table of an UPDATE or a DELETE
	raisedIdle                     // by the raise's word, may have stored nothing in the logged tables that it meant to write
	raisedWrite                    // by the raise's word, stored something
	vouched                        // said that a row is there, and not waited for it

	unraised = queried | commanded | changed
)

// durability is what the replies so far have shown of a backend's commits.
type durability struct {
	open      deeds // since the last commit
	split     deeds // those among them that a statement may have committed by itself, which no rollback undoes
	committed deeds // and not yet been shown to be durable

	sealed      bool // the backend has the cursor of a seal
	waits       bool // the next commit makes itself and all earlier ones durable
	hidesSkips  bool // a text may skip a row, and not show that in its tag
	rolledBack  bool // the last command was a ROLLBACK, or has failed
	interrupted bool // a commit has stopped waiting for its standby
	muted       bool // until the commit, the server sends warnings that the client has turned off
	chained     bool // nothing but a BEGIN has followed the last COMMIT
	completed   bool // the last reply for the client has ended a statement
}

// targetsSQL counts the tables that the transaction has meant to write, as an insert does even if it skips its rows.
const targetsSQL = `(SELECT pg_catalog.count(*) FROM pg_catalog.pg_lock_status() WHERE CASE
  WHEN pg_catalog.texteq(mode, 'RowExclusiveLock') AND pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid())
  THEN pg_catalog.pg_index_has_property(relation, 'clusterable') IS NULL END)`

// A transaction's ID does not always show that its commit waits: an unlogged table gives it one, and so does a default that asks for it.
const (
	// mixedSQL is true if it has meant to write both to a logged table and to another.
	mixedSQL = `(SELECT pg_catalog.int8eq(pg_catalog.count(DISTINCT pg_catalog.pg_relation_is_publishable(relation)), 2)` + ofTargets
	// loggedSQL is true if it has meant to write to a logged table.
	loggedSQL = `(SELECT pg_catalog.bool_or(pg_catalog.pg_relation_is_publishable(relation))` + ofTargets

	ofTargets = ` FROM pg_catalog.pg_lock_status()
WHERE CASE WHEN pg_catalog.texteq(mode, 'RowExclusiveLock') AND pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid())
  AND pg_catalog.oidge(relation, '16384') AND pg_catalog.pg_relation_filenode(relation) IS NOT NULL
THEN pg_catalog.int4ne(pg_catalog.pg_relation_is_updatable(relation, false), 0) END)`
)

// raiseSQL gives NULL if the transaction has an ID, or else its targets. Its last column says whether it may have stored nothing despite an ID.
func raiseSQL(targets, idle string) string {
	return `SELECT CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NULL THEN ` + targets + ` END,
pg_catalog.texteq(pg_catalog.current_setting('client_min_messages'), 'error'), ` + backend.DurableCondition + ", " + idle
}

// raiseLevel queues the last statement of a transaction that is about to commit. trails says that a Sync will do that.
func (l *link) raiseLevel(trails bool) {
	targets, idle := targetsSQL, "false"
	switch unseen, skips := l.reach.RunsUnseen(), l.reach.Effects.Has(classify.Skips); {
	case l.conn.HidesLocks: // the present role may lack the right to look, so the worst is assumed
		targets, idle = "2", strconv.FormatBool(unseen || skips)
	case unseen:
		idle = loggedSQL
	case skips:
		idle = mixedSQL
	}
	l.runAs(raiseSQL(targets, idle), op{hidden: true, raises: true, trails: trails})
}

// raiseForCommit is raiseLevel for a text that begins with the COMMIT of a block. last says that its request ends with it.
func (s *session) raiseForCommit(text *classify.Summary, last bool) error {
	l := s.link
	if !l.runs && l.open&unraised == 0 && !l.reach.MayWrite() {
		return nil
	}
	if l.raiseLevel(false); last && text.Count == 1 && !text.Opens || text.Commands[0].Prepares {
		return nil
	}
	return s.seal()
}

// levelRaised takes the row of raiseLevel's statement.
func (l *link) levelRaised(body []byte) error {
	row, err := backend.TextRow(body)
	if err != nil || len(row) != 4 {
		return l.lose(wire.ErrMalformed)
	}
	onlyChanged := l.open&unraised == changed
	switch l.open &^= unraised; {
	case row[0] == "" && row[3] == "t":
		l.open |= raisedWrite | raisedIdle
	case row[0] == "":
		l.open |= raisedWrite
	case row[0] == "0":
		l.open |= raisedClean
	case row[0] == "1" && onlyChanged:
		l.open |= raisedChange
	default:
		l.open |= raisedIdle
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
		if l.noteCommit(); l.waits && !l.interrupted {
			l.committed = 0
		}
		l.waits = false
		return
	case "ALTER SYSTEM", "ROLLBACK":
		return
	case "INSERT 0 0", "MERGE 0": // the commit of the row that it met may not have waited, and its own will not either
		if string(verb) == "INSERT" || l.mayInsert(o) {
			l.open |= vouched
			return
		}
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
	case "DECLARE":
		l.open |= queried | declared | l.innerInsert(o, verb)
	case "SELECT", "FETCH", "MOVE", "COPY":
		l.open |= queried | l.innerInsert(o, verb)
	default: // CALL, DO and DDL
		if l.open |= commanded; o.splits {
			l.split |= l.open
		}
	}
}

// mayInsert reports whether a MERGE may have an INSERT clause. An EXECUTE may run one that a function has prepared.
func (l *link) mayInsert(o *op) bool {
	return l.reach.Effects.Has(classify.Merges) || l.reach.RunsUnseen() || o.stmt != nil && o.stmt.Summary.Has(classify.Execute)
}

// innerInsert returns what an INSERT in a statement's WITH may have done, since the tag does not tell.
func (l *link) innerInsert(o *op, verb []byte) deeds {
	has := func(v classify.Verb) bool { return o.stmt != nil && o.stmt.Summary.Has(v) }
	inserts := l.isLone() || has(classify.Insert)
	skips := l.reach.Effects.Has(classify.Skips) || string(verb) == "EXPLAIN" && l.reach.Effects.Has(classify.Merges)
	if inserts && string(verb) == "SELECT" || (inserts || has(classify.Execute)) && skips {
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
	d.committed, d.split, d.waits = d.committed|d.split, 0, false
	if tx != wire.TxIdle {
		return
	}
	if d.rolledBack {
		d.open = 0
	}
	d.noteCommit()
}
