package session

import (
	"context"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
)

// shortTimeout is the statement timeout below which a busy server may fail even the queued part of a set-up.
const shortTimeout = time.Second

// setUp prepares a newly leased backend. What may fail is done at once, since the client's statement must
// not run with the wrong role or settings. What cannot fail is only queued, to travel with that statement.
// Cancels are kept from it, or the statement would find the last client's name and sequences' values.
func (s *session) setUp(class pool.Class) error {
	l := s.link
	var queued string
	if l.conn.Settings() != s.settings {
		if l.conn.OnlyRenames(s.settings) {
			queued = s.renaming()
			l.conn.Adopt(s.settings)
		} else if err := s.configure(s.settings); err != nil {
			return err
		}
	}
	if class == pool.Session {
		s.m.metrics.leases.Inc()
		if l.drawn {
			queued, l.drawn = queued+discardSequences, false
		}
	}
	switch {
	case queued == "":
	case s.statementTimeout > 0 && s.statementTimeout < shortTimeout:
		if _, err := s.ask(queued); err != nil {
			return err
		}
	default:
		l.send = wire.AppendQuery(l.send, l.undeferred(queued))
		l.push(op{typ: wire.MsgQuery, hidden: true})
		s.settingUp = true
	}
	s.arm()
	return nil
}

func (s *session) configure(want backend.Settings) error {
	ctx, cancel := context.WithTimeout(s.ctx, choreTimeout)
	defer cancel()
	return s.link.conn.Configure(ctx, want)
}

// renaming returns the statement that sets application_name. The name is taken as the server reports it, which
// is ASCII and so valid in every encoding.
func (s *session) renaming() string {
	if _, named := s.settings.Get(applicationName); !named {
		return "RESET application_name;"
	}
	return "SET application_name = " + sqltext.QuoteLiteral(s.param(applicationName)) + ";"
}

// endSetUp passes on a cancel that has waited for the set-up, once the queries ahead of the client's are answered.
func (s *session) endSetUp() {
	if l := s.link; l.head < len(l.ops) && l.ops[l.head].hidden && l.ops[l.head].typ == wire.MsgQuery {
		return
	}
	s.mu.Lock()
	owed := s.cancelOwed
	s.settingUp, s.cancelOwed = false, false
	s.mu.Unlock()
	if owed {
		s.cancel()
	}
}
