package session

import (
	"time"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// conclude runs the queued messages, which end in one that the server answers with ReadyForQuery.
func (s *session) conclude() error {
	l := s.link
	request := len(l.ops)
	drawing := s.queueProbes()
	for request < len(l.ops) && !l.ops[request-1].endsInReady() { // its Sync has moved behind them
		request++
	}
	if err := s.exchangeBut(len(l.ops) - request); err != nil {
		return err
	}
	if l.unreplicated {
		return l.lose(errUnreplicated)
	}
	answered := s.mayAnswerEarly()
	if answered {
		s.reportParams()
		if err := s.ready(); err != nil {
			return err
		}
		defer s.unheard.endNow(time.Now())
	}
	_ = s.exchange() // only probes are left, so losing the backend now loses no outcome
	if drawing && l.listened {
		s.finishSequenceProbe()
	}
	resets := l.resets
	l.inFlight = inFlight{}
	switch {
	case answered:
		return s.settle()
	case s.tx == wire.TxIdle:
		if err := s.settle(); err != nil { // the request's outcome is known, so it is delivered before the session ends
			s.out = wire.AppendReadyForQuery(s.out, s.tx)
			return err
		}
		return s.ready()
	}
	l.listened = false
	if resets && s.tx == wire.TxOpen { // outside a transaction, settle does this
		s.catalog.Resolve(&l.footprint, &l.reach)
		if err := s.restoreStartup(&l.reach.Footprint); isRefusal(err) {
			s.out = asServerError(err).Append(s.out)
		}
	}
	s.reportParams()
	return s.ready()
}

// queueProbes saves round trips: if the queued request is sure to end the transaction, and is expected to leave
// nothing but sequences' values, the probes go behind it. It reports whether one asks for those values.
func (s *session) queueProbes() (drawing bool) {
	l := s.link
	ends := (s.tx == wire.TxIdle || l.closes) && !l.opens
	if !ends || l.copies || l.failed || len(l.ops) == 0 || s.barred() {
		return false
	}
	if s.catalog.Resolve(&l.footprint, &l.reach); l.reach.Effects&^(classify.Draws|classify.Adjusts) != 0 {
		return false
	}
	l.answer = answer{}
	own := op{hidden: true, asked: true}
	end := own
	if l.endsInCommit() { // the probes can share its Sync, which spares the server a send; an error there is theirs
		l.send, l.ops, end = l.send[:len(l.send)-wire.HeaderLen], l.ops[:len(l.ops)-1], op{asked: true}
	}
	s.queueQuietProbe()
	drawing = l.bound && l.reach.MayDraw() && !s.pinned
	switch {
	case drawing && s.sureToDraw():
		l.execute(plainSQL(l.reach.Sequences), own)
		l.sync(end)
	case drawing && !l.replay: // a replay's error will say which probe it needs
		l.sync(end)
		l.queueAsk(l.undeferred(s.cautiousSQL(firstLockWait)))
	default:
		l.sync(end)
		return false
	}
	s.m.metrics.probes.sequences.Inc()
	return true
}

// endsInCommit reports whether the queued messages end with the client's Execute of a COMMIT, and its Sync.
func (l *link) endsInCommit() bool {
	n := len(l.ops)
	if n < 2 || l.ops[n-1].typ != wire.MsgSync || l.ops[n-1].hidden {
		return false
	}
	last := &l.ops[n-2]
	return last.typ == wire.MsgExecute && last.stmt != nil && last.stmt.summary.Only() == classify.Commit
}

// mayAnswerEarly reports whether the client need not wait for the queued probes, since they will most likely
// find nothing that it must be told of. Its next request waits for them all the same.
func (s *session) mayAnswerEarly() bool {
	l := s.link
	return l.listened && s.tx == wire.TxIdle && !s.pinned && s.listener == nil && !l.leftState() &&
		len(l.reach.Locals) == 0 && l.watch.Covers(&l.footprint)
}
