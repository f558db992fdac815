package session

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/session/carry"
)

// Under a CONNECTION LIMIT of one, the hub's backend would leave none for statements. Such a client pins its backend, and
// listens there as it would directly.

// glance is how long it may be silent before its backend is watched.
const glance = time.Millisecond

func (s *session) listensAlone() bool {
	return s.holds&carry.Listening != 0 || s.listener == nil && s.m.pool.HasOnePlace(s.client.Login)
}

// keepChannels is adoptChannels for such a client.
func (s *session) keepChannels(listed []string) {
	s.holds |= carry.Listening
	if s.relayNotifications(); len(listed) == 0 {
		s.holds &^= carry.Listening
	}
}

// relayNotifications gives such a client those that its backend has sent.
func (s *session) relayNotifications() {
	if s.holds&carry.Listening != 0 {
		s.out = append(s.out, s.takeReceived()...)
	}
}
