package session

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"pgcarpool/internal/front/cancel"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
)

// login sends AuthenticationOk and all that follows it.
func (s *session) login(key cancel.Key) (err error) {
	s.out, s.client.Unsent = append(s.out, s.client.Unsent...), nil
	if s.startup, err = backend.StartupSettings(s.client.Startup); err != nil {
		return err
	}
	profile, err := s.m.pool.Profile(s.ctx, s.client.Login, s.startup)
	if err != nil {
		s.m.log.Warn("login refused", "client", s.client.Raw.RemoteAddr(), "database", s.client.Login.Database,
			"user", s.client.Login.User, "error", err)
		return asServerError(err)
	}
	if _, ok := s.startup.Get(backend.DateStyle); ok { // in full, so that it means the same whatever was set before
		s.startup = s.startup.With(backend.DateStyle, profile.Param(backend.DateStyle))
	}
	s.catalog = s.m.catalog(s.client.Login.Database)
	s.params, s.pristine = profile.Params, s.startup
	s.watch(profile)
	s.setSettings(s.startup)

	for _, p := range s.params {
		s.out = wire.AppendParameterStatus(s.out, p.Name, p.Value)
	}
	if s.out, err = (&pgproto3.BackendKeyData{ProcessID: key.PID, SecretKey: key.Secret}).Encode(s.out); err != nil {
		return err
	}
	return s.ready()
}
