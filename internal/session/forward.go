package session

import (
	"pgcarpool/internal/pool"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// maxAhead bounds what is sent behind a message that the server has yet to answer. The server may stop
// reading while it writes, so that much must fit in the sockets' buffers.
const maxAhead = 32 << 10

// passMessage takes the client's next message, which has arrived, towards a backend.
func (s *session) passMessage() error {
	typ, body, err := s.in.Next()
	if err != nil {
		return s.readError(err)
	}
	switch typ {
	case wire.MsgTerminate:
		return errClientLeft
	case wire.MsgCopyData, wire.MsgCopyDone, wire.MsgCopyFail:
		return nil // the rest of a COPY that has failed
	case wire.MsgSync:
		return s.forwardSync()
	case wire.MsgFlush:
		return s.forwardFlush()
	case wire.MsgQuery, wire.MsgFunctionCall, wire.MsgParse, wire.MsgBind, wire.MsgDescribe, wire.MsgExecute, wire.MsgClose:
		return s.forward(typ, body)
	}
	return wire.Fatalf("08P01", "invalid frontend message type %d", typ)
}

func (s *session) forward(typ byte, body []byte) error {
	simple := typ == wire.MsgQuery || typ == wire.MsgFunctionCall
	if s.skipping {
		return nil
	}
	if s.link == nil {
		if e := s.acquire(pool.Session, 0, body); e != nil {
			return s.refuseMessage(e, simple)
		}
	} else if s.between() && !s.link.replay {
		s.setRunning(s.link.conn)
		s.arm()
	}
	s.setState(Active)
	s.link.untouched = s.between()
	if len(s.link.send)+len(body) > maxAhead && s.link.awaitsRows() {
		if err := s.catchUp(); err != nil || s.skipping {
			return err
		}
	}

	if simple {
		return s.forwardSimple(typ, body)
	}
	s.midPipeline = true
	admitted := s.link.admitted
	if typ != wire.MsgDescribe {
		s.link.admitted = nil
	}
	switch typ {
	case wire.MsgParse:
		return s.forwardParse(body)
	case wire.MsgBind:
		return s.forwardBind(body)
	case wire.MsgExecute:
		return s.forwardExecute(body, admitted)
	case wire.MsgDescribe:
		return s.forwardDescribe(body)
	}
	s.forwardClose(body)
	return nil
}

// refuseMessage fails the first message of a request for which there is no backend.
func (s *session) refuseMessage(e *wire.Error, simple bool) error {
	if e.Fatal() {
		s.midPipeline = !simple
		return s.tellLoss(e.WithSeverity("ERROR"))
	}
	s.out = e.Append(s.out)
	if simple {
		return s.ready()
	}
	s.skipping = true
	return s.sendReplies()
}

// awaitsRows reports whether the replies to the queued messages could be long.
func (l *link) awaitsRows() bool {
	const few = 16
	for i := range l.ops {
		if o := &l.ops[i]; i == few || o.typ == wire.MsgDescribe || o.typ == wire.MsgExecute && !o.hidden {
			return !l.replay
		}
	}
	return false
}

// catchUp has the server answer all that is queued, without ending the transaction.
func (s *session) catchUp() error {
	if len(s.link.ops) == 0 {
		return nil
	}
	s.link.send = wire.AppendEmpty(s.link.send, wire.MsgFlush)
	err := s.exchange()
	s.link.unsynced = true // only now, since a Sync among the messages clears it
	return err
}

// maySync reports whether the client's pipeline has not failed so far. After an error, a Sync of the session's own
// would make the server run what it must skip.
func (s *session) maySync() (ok bool, err error) {
	if s.midPipeline {
		err = s.catchUp()
	}
	return err == nil && !s.skipping, err
}

func (s *session) forwardSync() error {
	l := s.link
	if l == nil || s.between() && !l.replay {
		return s.ready()
	}
	if l.replay && !s.skipping {
		l.execute(durableCommit, op{hidden: true})
	}
	if l.mixed && s.tx == wire.TxOpen { // without a Parse between them, PostgreSQL 18 fails to commit a Query at Sync
		l.retire(l.parse(nil, nil, op{hidden: true}))
	}
	s.midPipeline = false
	l.sync(op{})
	return s.conclude()
}

func (l *link) sync(o op) {
	o.typ = wire.MsgSync
	l.send = wire.AppendSync(l.send)
	l.push(o)
}

func (s *session) forwardFlush() error {
	l := s.link
	switch {
	case l == nil:
	case s.tx == wire.TxIdle && s.midPipeline && !l.bound:
		// Drivers prepare with Flush and may then idle. Nothing has run, so the backend need not wait for them.
		l.sync(op{hidden: true})
		s.queueProbes()
		if err := s.exchange(); err != nil {
			return err
		}
		failed := l.failed
		s.midPipeline = false
		if err := s.settle(); err != nil {
			return err
		}
		s.skipping = failed // only now, since the server no longer skips, and settling may use it
	default:
		if err := s.catchUp(); err != nil {
			return err
		}
	}
	return s.sendReplies()
}

// admit accounts for a statement that is about to run, and gives the backend what the statement refers to.
func (s *session) admit(st *statement) error {
	if err := s.vet(st); err != nil {
		return err
	}
	l, summary := s.link, s.summaryOf(st)
	l.recovers = l.recovers || summary.Recovers()
	if s.tx == wire.TxFailed && !l.recovers { // the server will refuse it as it is
		return nil
	}
	if l.replay && l.drawn { // a replay forgets in its own transaction, which costs no separate answer
		l.execute(discardSequences, op{hidden: true})
		l.drawn = false
	}
	if !s.pinned && s.catalog.Has(&summary.Footprint, classify.Holds|classify.Opaque) {
		if err := s.pin(); err != nil { // refuse now, while that loses nothing
			l.fail(withSeverity(asServerError(err), "ERROR"))
			return nil
		}
	}
	s.notePassed(st)
	if err := s.lendChannels(summary); err != nil {
		return err
	}
	l.footprint.Add(&summary.Footprint)
	s.noteReach(&summary.Footprint)
	if err := s.refreshParsing(st); err != nil {
		return err
	}
	s.noteAdjusts(summary)
	l.opens = l.opens || summary.Opens
	return s.lendStatements(summary)
}

func (s *session) forwardExecute(body []byte, admitted *statement) error {
	l := s.link
	var execute wire.Execute
	o := op{typ: wire.MsgExecute}
	if execute.Decode(body) == nil {
		o.stmt = l.statementOf(execute.Portal)
	}
	if o.stmt != nil && o.stmt != admitted { // what its Bind lent may have been replaced since
		if err := s.admit(o.stmt); err != nil {
			return err
		}
	}
	l.send = wire.Append(l.send, wire.MsgExecute, body)
	l.push(o)
	if o.stmt == nil {
		return nil
	}
	summary := o.stmt.summary
	l.noteEnds(summary)
	if summary.Has(classify.Reset, classify.ResetAll) && !s.nextIs(wire.MsgSync) {
		if sql := s.restoringSQL(&summary.Footprint); sql != "" {
			l.run(sql)
		}
	}
	// What follows a COPY is its data, and what follows the others must know what they have done.
	if summary.Has(classify.Copy) ||
		summary.Has(classify.Prepare, classify.Deallocate, classify.DeallocateAll, classify.DiscardAll,
			classify.DiscardSequences) && !s.nextIs(wire.MsgSync) {
		if err := s.catchUp(); err != nil || s.skipping || !summary.Has(classify.DiscardAll) {
			return err
		}
		// DISCARD ALL has committed by itself, so a Query here splits no transaction of the client's.
		err := s.restoreStartup(&summary.Footprint)
		if !isRefusal(err) {
			return err
		}
		l.fail(asServerError(err))
	}
	return nil
}

func (f *inFlight) noteEnds(summary *classify.Summary) {
	f.commits = f.commits || summary.Has(classify.Commit)
	f.closes = f.closes || summary.Has(classify.Commit, classify.Rollback)
}

// nextIs reports whether the client's next message is known to be of the given type.
func (s *session) nextIs(typ byte) bool {
	rest := s.in.Buffered()
	return len(rest) > 0 && rest[0] == typ
}
