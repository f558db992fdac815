package session

import (
	"context"
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/session/status"
)

// A session listens through the hub. It answers a plain LISTEN or UNLISTEN itself, and leaves all others to a backend.

// isPlainChannel reports whether the server would take a name as it is, with nothing to convert, fold or cut.
func isPlainChannel(name *classify.Name) bool {
	return sqltext.IsASCII(name.Bytes()) && len(name.Bytes()) < len(name)-1
}

func (s *session) listen(ctx context.Context, channels []string) *wire.Error {
	if s.listener == nil {
		s.listener = s.m.hub.Subscriber(s.client.Login, s.env.Param("server_encoding"), s.wake)
	}
	if err := s.listener.Listen(ctx, channels...); err != nil {
		return sqlerr.OfWait(ctx, err)
	}
	return nil
}

// listenToAll runs LISTEN commands, all or none.
func (s *session) listenToAll(commands []classify.Command) *wire.Error {
	channels := make([]string, len(commands))
	for i := range commands {
		channels[i] = commands[i].Name.String()
	}
	ctx, stop := s.signals.Patience(s.env.StatementTimeout)
	defer stop()
	return s.listen(ctx, channels)
}

func (s *session) unlisten(c *classify.Command) {
	switch {
	case s.listener == nil:
	case c.Verb == classify.Unlisten:
		s.listener.Unlisten(c.Name.String())
	default:
		s.listener.UnlistenAll()
	}
}

// lostChannels returns the error with which the client's subscription has ended, or nil.
func (s *session) lostChannels() *wire.Error {
	if s.listener == nil {
		return nil
	}
	return s.listener.Lost()
}

// catchUpNotifications precedes a request. An idle backend would have sent all that has been committed, so that no
// UNLISTEN could drop it. A refusal is for the request, which must not run, and an error ends the session.
// The server's statement_timeout does not count that time either.
func (s *session) catchUpNotifications() (refusal *wire.Error, err error) {
	if s.listener == nil || !s.txn.Between() {
		return nil, nil
	}
	s.setState(status.Waiting)
	defer s.setState(status.Active)
	ctx := s.signals.Context()
	if s.signals.Cancelled() {
		return sqlerr.Cancelled(), nil
	}
	if err = s.listener.Sync(ctx); err == nil {
		err = s.deliverNotifications(ctx)
	}
	if err != nil && errors.Is(err, ctx.Err()) {
		return sqlerr.OfWait(ctx, err), nil
	}
	return nil, err
}

// takeNotifications is for a client outside a transaction. What an interrupted wait leaves comes later.
func (s *session) takeNotifications() error {
	ctx := s.signals.Context()
	if err := s.deliverNotifications(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// deliverNotifications gives the client all that are due, or else some of those that wait.
func (s *session) deliverNotifications(ctx context.Context) (err error) {
	for err == nil {
		had := len(s.out)
		s.out, err = s.listener.Take(ctx, s.out, s.env.Param("client_encoding"))
		if s.showSenders(s.out[had:]); err != nil || !s.listener.Due() {
			break
		}
		err = s.sendReplies()
	}
	return err
}

// showSenders takes notifications of which the client's own have its process ID. A client knows those by the ID that it
// was told last, so they get that one, and no other may have it.
func (s *session) showSenders(notifications []byte) {
	if told := s.toldPID; told != 0 {
		carry.ReplaceSender(notifications, told, 0)
		carry.ReplaceSender(notifications, s.pid, told)
	}
}
