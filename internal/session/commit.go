package session

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/pipeline"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
)

// No success leaves before its commit is durable. A backend logs in with a durable level, which proved work cannot lower.
// Any other commit waits for the node's barrier, and so does one that may have skipped a row, whose own commit may not have waited.
// This file follows the replies, to know what has been committed. risk.go says what the statements may have done.

var errUnreplicated = errors.New("the commit stopped waiting for a standby")

// deeds is what the replies have shown of some transactions.
type deeds uint8

const (
	touched  deeds = 1 << iota // a message that may have stored something. By itself it vouches for no row that it has met
	ran                        // a statement that may
	storedNo                   // an INSERT or a MERGE, whose tag has no rows
	foundNo                    // an UPDATE or a DELETE that could have merged, likewise
	declared                   // a cursor, which may run within the commit
	twoPhase                   // a command that needs the log, whatever was proved or has committed
)

// durability follows a backend's commits.
type durability struct {
	ticket barrier.Ticket

	open      deeds // since the last commit, rollback or error
	shaken    deeds // those before a rollback or error, which only a savepoint can have kept
	split     deeds // those that a statement may have committed by itself, which no rollback undoes
	committed deeds // and not yet been shown to be durable

	temporary   bool // the client has temporary objects, whose definitions no proof sees
	detached    bool // a transaction may have been prepared, which puts what it has made out of sight
	onlyRead    bool // the server has shown, behind the last statement, that no table is locked for writing
	mergeable   bool // one of the statements is not known never to merge, so its counts are promised what a flush's are
	interrupted bool // a commit has stopped waiting for its standby, or a barrier has failed
	completed   bool // the last reply for the client has ended a statement
}

// nothingCommits reports whether no message so far may have committed something that is yet to be secured.
func (l *link) nothingCommits() bool {
	return l.work.flight.Commit != flight.CommitsEarly && l.work.durable.committed|l.work.durable.split == 0
}

// noteAdmitted takes a statement that has been accounted for, and is about to be sent. It is nil for a FunctionCall.
func (s *session) noteAdmitted(st *prepared.Statement) error {
	l := s.link
	autocommit := s.txn.Idle() && !l.work.flight.Block.Opens() && (st == nil || !st.Summary.Opens)
	l.work.durable.temporary, l.work.durable.mergeable = s.holds&carry.Temporary != 0, l.work.durable.mergeable || autocommit && s.holds == 0 && s.couldMerge(st)
	commits := autocommit || st != nil && st.Summary.Has(classify.Commit)
	switch l.work.durable.onlyRead = false; {
	case !l.nothingCommits():
	case commits && !l.work.flight.Executed && barrier.MarksMatter(l.Conn) && (!l.proved(true) || !s.expectsCheck(st) || s.m.barrier.StandbyAway(l.Conn)): // a check may fail
		l.work.durable.ticket = s.m.barrier.FreshTicketFor(s.signals.Context(), l.Conn)
		return s.hearBackend()
	default:
		l.work.durable.ticket = barrier.TicketFor(l.Conn)
	}
	return nil
}

// couldMerge reports whether a statement in autocommit is not known never to merge.
func (s *session) couldMerge(st *prepared.Statement) bool {
	if s.offered {
		return s.merger.CouldHaveMerged()
	}
	if st == nil || !st.Summary.Writes || st.Summary.Only() == classify.Insert {
		return false
	}
	l := s.link
	if !s.env.asciiSafe || !barrier.MarksMatter(l.Conn) { // its text cannot be read, or a barrier waits for no standby
		return true
	}
	away := s.m.barrier.StandbyAway(l.Conn)
	l.CaughtUp = l.CaughtUp || away // a cancel may find the backend idle
	return s.merger.CouldMerge(st.SQL, st.Params(), st == &s.query, away)
}

// hearBackend follows a wait. A loss meanwhile must show before the next message is sent, which would make that uncertain.
func (s *session) hearBackend() error {
	for l := s.link; len(l.Conn.R.Buffered()) > 0 || !l.Conn.Alive(); {
		if err := s.receive(); err != nil {
			return err
		}
	}
	return nil
}

// noteReply takes any reply for the client but an error. Even a Parse, a Bind or a Describe can run code.
func (d *durability) noteReply(o *relay.Op, typ byte, body []byte) {
	switch typ {
	case wire.MsgCloseComplete:
	case wire.MsgCommandComplete:
		d.noteResult(o, bytes.TrimSuffix(body, []byte{0}))
	case wire.MsgPortalSuspended, wire.MsgFunctionCallResponse:
		d.open |= ran
	default:
		if st := cmp.Or(o.Stmt, o.Binds); st == nil || !onlyControls(st) {
			d.open |= touched
		}
	}
}

func onlyControls(st *prepared.Statement) bool {
	return st.Classified && len(st.Params()) == 0 &&
		slices.Contains([]classify.Verb{classify.Begin, classify.Start, classify.Commit, classify.Rollback}, st.Summary.Only())
}

// noteResult takes the tag of a client's statement that has succeeded.
func (d *durability) noteResult(o *relay.Op, tag []byte) {
	switch string(tag) {
	case "ALTER SYSTEM": // it runs alone and writes only a file. It is how a wait for a lost standby is ended
		return
	case "BEGIN", "START TRANSACTION":
		return
	case "ROLLBACK":
		d.noteRollback()
		return
	case "PREPARE TRANSACTION", "COMMIT PREPARED", "ROLLBACK PREPARED":
		d.open, d.detached = d.open|twoPhase, true
		fallthrough
	case "COMMIT":
		d.noteCommit()
		return
	case "INSERT 0 0", "MERGE 0":
		d.open |= storedNo
	case "UPDATE 0", "DELETE 0":
		if d.mergeable {
			d.open |= foundNo
		}
	}
	switch verb, _, _ := bytes.Cut(tag, []byte{' '}); string(verb) {
	case "SAVEPOINT", "RELEASE", "SET", "RESET", "SHOW", "PREPARE", "DEALLOCATE", "DISCARD", "CLOSE", "LOCK",
		"LISTEN", "UNLISTEN", "NOTIFY", "LOAD", "CHECKPOINT":
		d.open |= touched
	case "VACUUM", "ANALYZE":
		if d.open |= touched; o.Splits {
			d.split |= d.open
		}
	case "SELECT", "INSERT", "UPDATE", "DELETE", "MERGE", "EXPLAIN", "FETCH", "MOVE", "COPY":
		d.open |= ran
	case "DECLARE":
		d.open |= ran | declared
	default: // CALL, DO and DDL
		if d.open |= ran; o.Splits {
			d.split |= d.open
		}
	}
}

// noteError takes a client's message that has failed.
func (l *link) noteError(o *relay.Op) {
	calls := l.work.flight.Commit == flight.CommitsEarly
	if o.Kind == wire.MsgQuery {
		calls = o.Stmt != nil && !o.Stmt.Summary.Plannable
	}
	if o.Splits && calls && l.work.reach.Kinds.Has(plain.RunsCode) {
		l.work.durable.split |= l.work.durable.shaken | touched // it may have failed behind a COMMIT
	}
}

func (d *durability) noteCommit() {
	d.committed |= d.open | d.shaken | d.split
	d.open, d.shaken, d.split = 0, 0, 0
}

func (d *durability) noteRollback() { d.open, d.shaken = 0, d.shaken|d.open }

// noteReady takes the end of a request.
func (d *durability) noteReady(tx byte) {
	if d.committed, d.split = d.committed|d.split, 0; tx != wire.TxIdle {
		return
	}
	d.shaken = 0 // a block with savepoints commits only by a COMMIT
	d.noteCommit()
}

// inDoubt reports whether something has been committed that may not be durable, unless a check shows more.
func (l *link) inDoubt() bool { return l.needsBarrier(false) }

func (l *link) needsBarrier(checked bool) bool {
	return l.work.durable.interrupted || l.work.durable.committed != 0 && (!l.proved(checked) || l.maySkip(l.work.durable.committed))
}

// secure returns once all that the replies so far have committed is durable. checked says that the check behind those
// transactions has passed. The client's backend may be busy.
func (s *session) secure(checked bool) error {
	l := s.link
	if l.needsBarrier(checked) {
		if err := s.awaitBarrier(checked); err != nil {
			l.work.durable.interrupted = true // so that the loss is uncertain
			return l.Lose(err)
		}
	}
	l.work.durable.committed, l.work.durable.interrupted = 0, false
	return nil
}

func (s *session) awaitBarrier(checked bool) error {
	l := s.link
	// The client's own cancel has come too late for what is committed. Anybody else's is meant to end the wait.
	if l.work.durable.interrupted && (!s.signals.Cancelled() || l.Broken != nil) {
		return errUnreplicated
	}
	spared := func() bool {
		return !l.work.durable.interrupted && l.work.durable.committed&twoPhase == 0 && !l.maySkipUnwritten(l.work.durable.committed) && (checked || l.work.durable.onlyRead || l.work.durable.committed == touched || s.stillCannotSkip())
	}
	read := func() bool {
		return !l.work.durable.interrupted && !l.maySkip(l.work.durable.committed) && l.seemsToRead() && s.stillHolds()
	}
	doubt := barrier.Doubt{Ticket: l.work.durable.ticket, Spared: spared, Read: read, OnDisk: l.onDisk(checked) && !l.work.durable.interrupted && !l.maySkip(l.work.durable.committed)}
	doubt.Applies = s.mayApply(checked)
	for {
		ctx := s.signals.Context()
		if s.ctx.Err() != nil || s.signals.Aborted.Load() || s.signals.Killed.Load() {
			return context.Canceled
		}
		switch err := s.m.barrier.Secure(ctx, l.Conn, doubt); {
		case err != nil && ctx.Err() != nil:
		case wasCancelled(err) && !l.work.reach.Kinds.Has(stores) && !s.m.barrier.StandbyAway(l.Conn): // it was not meant for this read
		case errors.Is(err, barrier.ErrNoBackend) && s.txn.Idle() && l.Ops.Head() == nil && l.Ops.State() == pipeline.Synced:
			return doubt.SecureBy(s.runBarrier)
		default:
			return err
		}
	}
}

func wasCancelled(err error) bool {
	e, ok := wire.Refusal(err)
	return ok && (e.Code == wire.CodeCancelled || backend.UndurableNotice(e))
}

// runBarrier is for a server that takes no new connection, as in a smart shutdown. The backend is idle.
func (s *session) runBarrier(sql string) error {
	l := s.link
	l.Reads = "" // its own reads are counted too
	if _, err := s.ask(sql); err != nil || !l.work.durable.interrupted {
		return err
	}
	return errUnreplicated
}

// beforeCommit comes behind a transaction's last statement. If that may have skipped a row, its commit would wait for a
// standby that is away, though it may only have read. Until then, its locks still tell.
func (s *session) beforeCommit() error {
	l := s.link
	if !l.nothingCommits() || !s.m.barrier.StandbyAway(l.Conn) || !l.maySkip(ran) && !l.readsLazily(l.work.reach.Kinds) {
		return nil
	}
	if err := s.catchUp(); err != nil || s.txn.Skipping() {
		return err
	}
	l.work.durable.onlyRead = l.work.durable.split == 0 && l.work.durable.open&declared == 0 && s.m.barrier.OnlyReads(s.signals.Context(), l.Conn)
	return s.hearBackend()
}

// needsBeforeCommit reports whether a Query must go in the extended protocol, for beforeCommit to fit in.
func (s *session) needsBeforeCommit(query *prepared.Statement) bool {
	text := s.summaryOf(query)
	return text.Count == 1 && text.Plannable && !text.Params && s.waitsThoughItReads(query)
}

// waitsThoughItReads reports whether only beforeCommit can spare a text the wait for a standby.
func (s *session) waitsThoughItReads(query *prepared.Statement) bool {
	if !s.m.barrier.StandbyAway(s.link.Conn) || query.Summary.Writes {
		return false
	}
	v := s.resolve(query, nil)
	return (v.Kinds | s.lurkingSkips(v)).Has(hiddenSkips) || s.link.readsLazily(v.Kinds)
}
