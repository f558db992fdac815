package session

import (
	"context"
	"slices"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
)

// A session listens through the hub. A LISTEN that ran on a leased backend, in a transaction or a function,
// is found by a probe and moved to the hub. An UNLISTEN leaves nothing to find there, so it is followed here.

func (s *session) listen(ctx context.Context, channel string) *wire.Error {
	if s.listener == nil {
		s.listener = s.m.hub.Subscriber(s.client.Login, s.wake)
		s.listener.SetEncoding(s.param("client_encoding"))
	}
	if err := s.listener.Listen(ctx, channel); err != nil {
		return waitError(ctx, err)
	}
	return nil
}

// listenToAll runs LISTEN commands, all or none.
func (s *session) listenToAll(commands []classify.Command) *wire.Error {
	var before []string
	if s.listener != nil && len(commands) > 1 {
		before = s.listener.Channels()
	}
	for i := range commands {
		if e := s.listen(s.waitContext(), commands[i].Name.String()); e != nil {
			for _, c := range commands[:i] {
				if channel := c.Name.String(); !slices.Contains(before, channel) {
					s.listener.Unlisten(channel)
				}
			}
			return e
		}
	}
	return nil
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

func (s *session) takeNotifications() (err error) {
	s.out, err = s.listener.Take(s.out)
	return err
}
