package session

import (
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// A client of a role in own-backend gets a backend that logs in as it did, and is that one's owner until it leaves. None of
// its state is ever moved: its statements, channels and sequence values stay where it has made them.

func (s *session) hasOwnBackend() bool { return s.holds&carry.OwnBackend != 0 }

// backendIsNeeded reports whether a client that idles behind a Parse should end its lease. An own backend holds up only a pause.
func (s *session) backendIsNeeded() bool {
	if s.hasOwnBackend() {
		return s.m.pool.Paused()
	}
	return s.m.pool.Needed()
}

// takeOwnBackend is part of the login. An error is for the client.
func (s *session) takeOwnBackend() error {
	err := s.attachNew(true)
	if errors.As(err, new(pool.PinRefusal)) {
		s.m.metrics.OwnBackends.Refused.Inc()
		e := sqlerr.From(err).WithSeverity("FATAL")
		e.Detail = "Each client of this role needs one, since own-backend names it."
		e.Hint = "Connect again when another has left, or raise max-backends, and any max-role-backends or max-database-backends."
		return e
	} else if err != nil {
		return sqlerr.From(err)
	}
	s.m.metrics.OwnBackends.Given.Inc()
	s.holds, s.listener.Told = carry.OwnBackend, s.link.Conn.PID
	s.env.Named = settings.Set{} // the server itself resets it to that
	s.link.Withdraw()
	if err := s.link.Defaults.Read(&s.link.Line); err != nil {
		return sqlerr.From(err)
	}
	return s.save()
}
