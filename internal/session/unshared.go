package session

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/session/carry"
)

// Under a CONNECTION LIMIT of one, the hub's backend would leave none for statements. Such a client pins its backend, and
// listens there as it would directly. So does one whose role's clients fit a larger limit, but
// hold all of it.

// glance is how long it may be silent before its backend is watched.
const glance = time.Millisecond

func (s *session) listensAlone() bool {
	return s.holds&carry.Hears != 0 || !s.listener.HasListened() && s.m.pool.HasOnePlace(s.client.Login)
}

// hubIsShutOut has the hub listen on a backend's channels, unless a limit keeps that waiting for a place such as this client's.
func (s *session) hubIsShutOut(channels []string) bool {
	const askEvery = 500 * time.Millisecond
	fits, _ := s.m.pool.FitsLimit(s.client.Login)
	for fits && len(channels) > 0 && s.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(s.ctx, askEvery)
		err, late := s.listen(ctx, channels), ctx.Err() != nil
		cancel()
		var reached bool
		if fits, reached = s.m.pool.FitsLimit(s.client.Login); err == nil || reached || !late {
			return err != nil && fits && reached
		}
	}
	return false
}

// keepChannels is adoptChannels for such a client.
func (s *session) keepChannels(listed []string) {
	s.holds |= carry.Listening
	if s.relayNotifications(); len(listed) == 0 {
		s.holds &^= carry.Listening
	}
}

// relayNotifications gives such a client those that its backend has sent. They wait for the end of a deferred block,
// of which the server did not know.
func (s *session) relayNotifications() {
	if s.holds&carry.Hears == 0 {
		return
	}
	l := s.link
	l.Heard = append(l.Heard, s.link.Listening.TakeReceived(&s.listener)...)
	if !s.txn.Deferred() && s.txn.Idle() {
		s.out, l.Heard = append(s.out, l.Heard...), nil
	}
}
