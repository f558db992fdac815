package session

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// A pause stops each client before its next transaction, and a drain ends it there. Most have no backend at that point.
// A pinned one has, and so has one whose transaction block holds no work: it has just been chained to the last,
// or its BEGIN was refused. Such a backend rests, and the client's next message waits at the pool's gate.

// rests reports whether the client has a backend on which nothing may run before rouse.
func (s *session) rests() bool { return s.emptyBlock || s.lease.Phase() == lease.Pinned }

// restInBlock takes a backend whose transaction block holds no work.
func (s *session) restInBlock() {
	s.emptyBlock = true
	s.setRunning(nil)
	s.lease.Rest()
}

// chains reports whether a text ends by closing one transaction and opening the next.
func chains(summary *classify.Summary) bool {
	if summary == nil || !summary.Opens || len(summary.Commands) == 0 {
		return false
	}
	last := &summary.Commands[len(summary.Commands)-1] // a late BEGIN is not listed
	return (last.Verb == classify.Commit || last.Verb == classify.Rollback) && (last.Index == summary.Count-1 || last.Bare && last.Index == summary.Count-2)
}

// passGate lets a message reach a backend that rests. The end of an empty block commits nothing, so it need not wait.
func (s *session) passGate(typ byte, body []byte) *wire.Error {
	if !s.emptyBlock {
		return s.rouse()
	}
	if typ != wire.MsgQuery || !s.endsBlock(s.needOf(typ, body).first) {
		if e := s.rouse(); e != nil {
			return e
		}
	}
	if s.setRunning(s.link.conn); s.cancelled.Load() {
		s.restInBlock()
		return errCancelled()
	}
	s.emptyBlock = false
	return nil
}

func (s *session) endsBlock(st *prepared.Statement) bool {
	if st == nil {
		return false
	}
	verb := s.summaryOf(st).Only()
	return (verb == classify.Commit || verb == classify.Rollback) && st.Summary.Commands[0].Bare
}

// failAtRest fails the transaction of a request that was refused at the gate. The client keeps its backend, and so its locks.
func (s *session) failAtRest() error {
	s.lease.Run()
	s.skipping = false
	sql := failedSQL
	if s.tx == wire.TxIdle {
		sql = "BEGIN" + sql
	}
	if _, err := s.ask(sql); !isRefusal(err) || s.tx != wire.TxFailed {
		return s.endRefused(s.refusal.cause)
	}
	s.restInBlock()
	return nil
}

// rouse holds the client's next transaction back during a pause, as the pool does those of others.
func (s *session) rouse() *wire.Error {
	s.setState(Waiting)
	defer s.setState(Active)
	ctx, stop := s.patience(s.statementTimeout)
	defer stop()
	l := s.link
	if s.idleTimeout > 0 { // the client is not idle; any message stops the server's timer, until the next Sync
		l.write(wire.AppendEmpty(nil, wire.MsgFlush))
	}
	if err := s.lease.Rouse(ctx); err != nil {
		if s.idleTimeout > 0 {
			l.sync(op{hidden: true, asked: true})
			_ = s.exchange() // a loss shows again at the next one
		}
		return waitError(ctx, err)
	}
	return nil
}
