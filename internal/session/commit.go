package session

import (
	"bytes"
	"context"
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
)

// No success leaves before its commit is durable. A backend logs in with a durable level, which proved work cannot lower.
// Any other commit waits for the node's barrier, and so does one that may have skipped a row, whose own commit may not have waited.
// This file follows the replies, to know what has been committed. risk.go says what the statements may have done.

var errUnreplicated = errors.New("the commit stopped waiting for a standby")

// deeds is what the replies have shown of some transactions.
type deeds uint8

const (
	ran      deeds = 1 << iota // a statement that may store something
	storedNo                   // an INSERT or a MERGE, whose tag has no rows
	declared                   // a cursor, which may run within the commit
	twoPhase                   // a command that needs the log, whatever was proved or has committed
	brokeOff                   // a procedure or block that has failed, perhaps behind a COMMIT. It vouches for no row that it has met
)

// durability follows a backend's commits.
type durability struct {
	ticket barrier.Ticket

	open      deeds // since the last commit
	split     deeds // those among them that a statement may have committed by itself, which no rollback undoes
	committed deeds // and not yet been shown to be durable

	temporary   bool // the client has temporary objects, whose definitions no proof sees
	detached    bool // a transaction may have been prepared, which puts what it has made out of sight
	onlyRead    bool // the server has shown, behind the last statement, that no table is locked for writing
	rolledBack  bool // the last command was a ROLLBACK, or has failed
	interrupted bool // a commit has stopped waiting for its standby, or a barrier has failed
	completed   bool // the last reply for the client has ended a statement
}

// nothingCommits reports whether no message so far may have committed something that is yet to be secured.
func (l *link) nothingCommits() bool { return l.commit != commitsEarly && l.committed|l.split == 0 }

// noteAdmitted takes a statement that has been accounted for, and is about to be sent. It is nil for a FunctionCall.
func (s *session) noteAdmitted(st *prepared.Statement) error {
	l := s.link
	l.temporary = s.holds&carry.Temporary != 0
	commits := s.tx == wire.TxIdle && !l.block.opens()
	if st != nil {
		commits = commits && !st.Summary.Opens || st.Summary.Has(classify.Commit)
	}
	switch l.onlyRead = false; {
	case !l.nothingCommits():
	case commits && !l.executed && barrier.MarksMatter(l.conn) && (!l.proved(true) || !s.expectsCheck(st) || s.m.barrier.StandbyAway(l.conn)): // a check may fail
		l.ticket = s.m.barrier.FreshTicketFor(s.waitContext(), l.conn)
		return s.hearBackend()
	default:
		l.ticket = barrier.TicketFor(l.conn)
	}
	return nil
}

// hearBackend follows a wait. A loss meanwhile must show before the next message is sent, which would make that uncertain.
func (s *session) hearBackend() error {
	for l := s.link; len(l.conn.R.Buffered()) > 0 || !l.conn.Alive(); {
		if err := s.receive(); err != nil {
			return err
		}
	}
	return nil
}

// noteResult takes the tag of a client's statement that has succeeded.
func (d *durability) noteResult(o *op, tag []byte) {
	tag = bytes.TrimSuffix(tag, []byte{0})
	d.rolledBack = string(tag) == "ROLLBACK"
	switch string(tag) {
	case "ALTER SYSTEM", "ROLLBACK":
		return
	case "PREPARE TRANSACTION", "COMMIT PREPARED", "ROLLBACK PREPARED":
		d.open, d.detached = d.open|twoPhase, true
		fallthrough
	case "COMMIT":
		d.noteCommit()
		return
	case "INSERT 0 0", "MERGE 0":
		d.open |= storedNo
	}
	switch verb, _, _ := bytes.Cut(tag, []byte{' '}); string(verb) {
	case "BEGIN", "START", "SAVEPOINT", "RELEASE", "SET", "RESET", "SHOW", "PREPARE", "DEALLOCATE", "DISCARD", "CLOSE", "LOCK",
		"LISTEN", "UNLISTEN", "NOTIFY", "LOAD", "CHECKPOINT", "VACUUM", "ANALYZE":
	case "SELECT", "INSERT", "UPDATE", "DELETE", "MERGE", "EXPLAIN", "FETCH", "MOVE", "COPY":
		d.open |= ran
	case "DECLARE":
		d.open |= ran | declared
	default: // CALL, DO and DDL
		if d.open |= ran; o.splits {
			d.split |= d.open
		}
	}
}

// noteError takes a client's message that has failed.
func (l *link) noteError(o *op) {
	calls := l.commit == commitsEarly
	if o.typ == wire.MsgQuery {
		calls = o.stmt != nil && !o.stmt.Summary.Plannable
	}
	if o.splits && calls && l.reach.Kinds.Has(plain.RunsCode) {
		l.split |= brokeOff
	}
}

func (d *durability) noteCommit() {
	d.committed |= d.open | d.split
	d.open, d.split = 0, 0
}

// noteReady takes the end of a request.
func (d *durability) noteReady(tx byte) {
	if d.committed, d.split = d.committed|d.split, 0; tx != wire.TxIdle {
		return
	}
	if d.rolledBack {
		d.open = 0
	}
	d.noteCommit()
}

// inDoubt reports whether something has been committed that may not be durable, unless a check shows more.
func (l *link) inDoubt() bool { return l.needsBarrier(false) }

func (l *link) needsBarrier(checked bool) bool {
	return l.interrupted || l.committed != 0 && (!l.proved(checked) || l.maySkip(l.committed))
}

// secure returns once all that the replies so far have committed is durable. checked says that the check behind those
// transactions has passed. It leaves the client's backend alone, which may be busy.
func (s *session) secure(checked bool) error {
	l := s.link
	if l.needsBarrier(checked) {
		if err := s.awaitBarrier(checked); err != nil {
			l.interrupted = true // so that the loss is uncertain
			return l.lose(err)
		}
	}
	l.committed, l.interrupted = 0, false
	return nil
}

func (s *session) awaitBarrier(checked bool) error {
	l := s.link
	// The client's own cancel has come too late for what is committed. Anybody else's is meant to end the wait.
	if l.interrupted && (!s.cancelled.Load() || l.broken != nil) {
		return errUnreplicated
	}
	spared := func() bool {
		return !l.interrupted && l.committed&twoPhase == 0 && !l.maySkipUnwritten(l.committed) && (checked || l.onlyRead || l.committed == brokeOff || s.stillCannotSkip())
	}
	doubt := barrier.Doubt{Ticket: l.ticket, Spared: spared, OnDisk: l.onDisk(checked) && !l.interrupted && !l.maySkip(l.committed)}
	doubt.Applies = s.mayApply(checked)
	for {
		ctx := s.waitContext()
		if s.ctx.Err() != nil || s.aborted.Load() || s.killed.Load() {
			return context.Canceled
		}
		if err := s.m.barrier.Secure(ctx, l.conn, doubt); err == nil || ctx.Err() == nil {
			return err
		}
	}
}

// beforeCommit comes behind a transaction's last statement. If that may have skipped a row, its commit would wait for a
// standby that is away, though it may only have read. Until then, its locks still tell.
func (s *session) beforeCommit() error {
	l := s.link
	if !l.nothingCommits() || !s.m.barrier.StandbyAway(l.conn) || !l.maySkip(ran) {
		return nil
	}
	if err := s.catchUp(); err != nil || s.skipping {
		return err
	}
	l.onlyRead = l.split == 0 && l.open&declared == 0 && s.m.barrier.OnlyReads(s.waitContext(), l.conn)
	return s.hearBackend()
}

// needsBeforeCommit reports whether a Query must go in the extended protocol, for beforeCommit to fit in.
func (s *session) needsBeforeCommit(query *prepared.Statement) bool {
	text := s.summaryOf(query)
	if !s.m.barrier.StandbyAway(s.link.conn) || text.Count != 1 || !text.Plannable || text.Params || text.Writes {
		return false
	}
	v := s.resolve(query, nil)
	return (v.Kinds | s.lurkingSkips(v)).Has(hiddenSkips)
}
