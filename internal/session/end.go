package session

import (
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/ending"
	"github.com/pgcarpool/pgcarpool/internal/session/farewell"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/request"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/session/status"
)

// end gives up all that the session holds, and says goodbye in the way that its cause calls for.
func (s *session) end(cause error) {
	if errors.Is(cause, ending.ErrDraining) { // a pinned client keeps its locks until it is told
		cause = s.endForDrain()
	}
	pinned := s.holds != 0 // it must hear at once that its locks are gone
	s.abandon()
	s.letGo()
	s.client.Leave() // an evicted client holds up the rest of its login until then
	if !errors.Is(cause, ending.ErrReset) && s.ctx.Err() == nil {
		s.farewell().Close(s.out, cause, s.status.State() == status.Idle && !pinned)
	}
}

func (s *session) endForDrain() error {
	if err := s.Flush(); err != nil {
		return err
	}
	s.setState(status.Idle)
	send := func(replies []byte) error {
		s.out = append(s.out, replies...)
		return s.Flush()
	}
	return s.farewell().Drain(send, s.opensBlock, s.letGo)
}

func (s *session) farewell() *farewell.Client {
	s.catchUpToPart()
	return &farewell.Client{
		Client: s.client, Socket: s.socket, In: &s.in.Reader, Pace: &s.pace, Tidier: s.tidy(),
		StallTimeout: s.m.cfg.ClientStallTimeout, LeaveBy: &s.m.leaveBy, Signals: &s.signals,
	}
}

func (s *session) tidy() *ending.Tidier {
	if s.tidier == nil {
		s.tidier = &ending.Tidier{Txn: &s.txn, Dialect: &s.env.Dialect, Unlock: s.unlockAll}
	}
	return s.tidier
}

// answerTidying answers a message if it only tidies up.
func (s *session) answerTidying(typ byte, body []byte) (done bool) {
	s.out, done = s.tidy().Answer(s.out, typ, body)
	return done
}

func (s *session) unlockAll() {
	if s.link == nil {
		return
	}
	if _, err := s.link.Ask(relay.Query{SQL: "SELECT pg_catalog.pg_advisory_unlock_all()"}); err != nil {
		s.discard()
	}
}

// opensBlock reports whether a message that will not run would have begun a transaction. It then gets FATAL and the close, as from
// a server, which never refuses a BEGIN and goes on. Some drivers have counted that transaction and some not, so no status suits all.
func (s *session) opensBlock(typ byte, body []byte) bool {
	s.queryNoted = false
	first := s.needOf(typ, body).first
	return first != nil && s.summaryOf(first).Opens
}

// letGo closes whatever the session still has of the node's.
func (s *session) letGo() {
	s.discard()
	if s.listener.HasListened() {
		s.listener.Close()
		s.listener.Subscriber = nil
	}
	s.signals.Close()
}

// endRequest ends the current request with e, unless it has had its error, and then the session. Only a request that would
// have left a transaction open reports a failed one: drivers take that status to mean that nothing was committed.
func (s *session) endRequest(e *wire.Error, inBlock bool) error {
	if e != nil {
		s.out = e.Append(s.out)
	}
	if s.txn.InPipeline() {
		if err := s.farewell().SkipToSync(s.out); err != nil {
			return err
		}
		s.out = s.out[:0]
	}
	s.txn.Lose(inBlock)
	s.out = wire.AppendReadyForQuery(s.out, s.txn.Status())
	return ending.ErrTold
}

// doom notes that the session's state is lost, so that its next request gets cause and ends it.
func (s *session) doom(cause error) {
	s.txn.Doom(cause)
	s.habit.Break()
}

// tellDoom answers the first request after the session's state was lost. Sent unasked, the error would reach the client
// in place of that answer, and leave it in doubt about a statement that never ran.
func (s *session) tellDoom() error {
	typ, body, err := s.in.Next()
	switch refused, wasRefused := errors.AsType[refusedEarlier](s.txn.Doomed()); {
	case err != nil || typ == wire.MsgTerminate:
		return ending.ErrClientLeft
	case s.answerTidying(typ, body):
		return s.Flush()
	case wasRefused:
		return s.endRefused(refused.cause)
	}
	s.txn.SetInPipeline(!request.IsSimple(typ))
	e := sqlerr.From(s.txn.Doomed()).WithSeverity("ERROR")
	e.Detail = "This statement has not run. The session's backend was lost after the one before it, perhaps with some of its state."
	if s.txn.Idle() && s.opensBlock(typ, body) {
		return e
	}
	return s.endRequest(e, !s.txn.Idle())
}
