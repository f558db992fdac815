package session

import (
	"context"
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/listen"
	"github.com/pgcarpool/pgcarpool/internal/session/output"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/session/status"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// Package listen keeps a client's notifications in order. Here it gets the hub, the pool and the client's patience.

func (s *session) listen(ctx context.Context, channels []string) *wire.Error {
	if !s.listener.HasListened() {
		s.listener.Subscriber = s.m.hub.Subscriber(s.client.Login, s.env.Param("server_encoding"), s.wake)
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

// catchUpNotifications precedes a request. An idle backend would have sent all that has been committed, so that no
// UNLISTEN could drop it. A refusal is for the request, which must not run, and an error ends the session.
// The server's statement_timeout does not count that time either.
func (s *session) catchUpNotifications() (refusal *wire.Error, err error) {
	if !s.listener.HasListened() || !s.txn.Between() {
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

func (s *session) deliverNotifications(ctx context.Context) error {
	return s.listener.Deliver(ctx, &s.out, s.env.Param("client_encoding"), s.Flush)
}

// hearOut is for a newly leased backend. As in catchUpNotifications, statement_timeout does not end its wait.
// leasing is the context of the wait for a backend.
func (s *session) hearOut(leasing context.Context, held *pool.Lease) error {
	if !s.listener.HasListened() {
		return nil
	}
	ctx, stop := s.signals.Patience(0)
	defer stop()
	return s.link.Listening.HearOut(ctx, &s.listener, func() bool { return !held.Irreplaceable(leasing) })
}

// lendChannels has an idle backend listen on the session's channels.
func (s *session) lendChannels() error {
	l := s.link
	if !s.listener.HasListened() || l.Listening.Lent != nil {
		return nil
	}
	err := l.Listening.Lend(&s.listener)
	if len(l.Listening.Lent) > 0 {
		l.Work.Reach.Kinds |= plain.Channels
	}
	return err
}

// settleChannels moves the lease's changes to the hub, and leaves the backend with no channel.
func (s *session) settleChannels() error {
	b := &s.link.Listening
	if s.holds &^= carry.Unmarked; b.Lent == nil && !s.link.Work.Reach.Kinds.Has(plain.Channels) {
		return nil
	}
	s.m.metrics.Probes.Channels.Inc()
	listed, err := b.List()
	switch {
	case err == nil && (s.listensAlone() || b.Lent == nil && s.hubIsShutOut(listed)):
		s.m.hub.Forgo(s.client.Login) // which would take the next place that comes free
		s.keepChannels(listed)
	case err == nil:
		h := listen.Handover{Backend: b, Client: &s.listener, Pending: &s.out, Flush: s.Flush, Listen: s.listenForGood, Pin: s.pinUnmarked}
		err = h.Adopt(s.ctx, listed)
	case b.Lent == nil:
		return err // it may be tried again, since the hub delivers nothing meanwhile
	}
	if b.Forget(); err != nil { // the client may have missed notifications
		return sqlerr.From(err).WithSeverity("FATAL")
	}
	return nil
}

// listenForGood is listen for channels that have been committed, so that a cancel is too late.
func (s *session) listenForGood(channels []string) error {
	if e := s.listen(s.ctx, channels); e != nil {
		return e
	}
	return nil
}

// pinUnmarked keeps the backend of a listener whose transaction ends with no mark.
func (s *session) pinUnmarked() bool {
	ctx, stop := context.WithTimeout(s.ctx, choreTimeout)
	defer stop()
	if s.lease.Count(ctx) != nil {
		return false
	}
	s.holds |= carry.Unmarked
	return true
}

// receiveNotification takes one from the backend. Where the hub has none for the client, they need not pile up behind a reply that is held back.
func (s *session) receiveNotification(body []byte) (err error) {
	b := &s.link.Listening
	if b.Receive(&s.listener, body); b.Lent == nil && b.Received() > output.MaxWhole {
		var earlier []byte
		earlier, s.out = listen.Sift(s.out)
		s.link.Work.Flight.Noticed = 0
		earlier, s.link.Heard = append(earlier, s.link.Heard...), nil
		_, err = s.Write(append(earlier, b.TakeReceived(&s.listener)...))
	}
	return err
}
