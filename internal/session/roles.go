package session

import (
	"context"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/front/rolemap"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/environ"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// A client's roles are followed by their OIDs. They may be renamed, lose a membership or gain a default while it is connected.

// vetMembership ends a client of role-map whose role has lost its membership. fresh says that its next message may have been sent
// since the last call. Without a backend it need not wait for an answer that is slow, since no lease is given without one.
func (s *session) vetMembership(fresh bool) error {
	if s.client.Watch == nil || !fresh || s.in.NextIs(wire.MsgTerminate) || s.link == nil && s.m.pool.Down() {
		return nil
	}
	if s.link != nil {
		s.link.CaughtUp = true // a cancel meanwhile finds the backend idle
	}
	switch revoked, err := s.client.Watch.Revoked(s.ctx, s.link != nil); {
	case revoked:
		return sqlerr.Killed()
	case err != nil && s.link != nil:
		return rolemap.ErrUnchecked.WithSeverity("FATAL")
	}
	return nil
}

// roleOIDs returns those of the roles that "$user" may stand for, as of the last transaction's end.
func (s *session) roleOIDs() []string {
	role, _ := s.env.Settings.Get(settings.Role)
	user, _ := s.env.Settings.Get(settings.SessionAuthorization)
	oids := []string{s.client.Login.Defaults.Role(), settings.RoleOID(s.env.StartRole), settings.RoleOID(role), settings.RoleOID(user)}
	return slices.DeleteFunc(oids, func(oid string) bool { return oid == "" })
}

// followsStartRole follows a refused login. If the role that the client took at its login has been renamed, it has its backends start by the new name.
func (s *session) followsStartRole(ctx context.Context) bool {
	if s.env.StartRole == "" {
		return false
	}
	role := s.m.pool.RoleNow(ctx, s.env.StartRole)
	if role == s.env.StartRole {
		return false
	}
	values := s.env.Settings
	if s.env.Lent {
		values = s.env.SetLent(false)
	}
	s.env.StartRole, s.env.Startup = role, s.env.Startup.Replacing(settings.Role, settings.RoleName(role))
	s.env.Given, s.env.Loan = s.env.Startup.Settings(), environ.NewLoan(s.fullLogin())
	s.setSettings(values)
	return true
}

var renamedRole = &plain.Verdict{Level: plain.Owner, Cause: plain.Cause{Object: "the session", Why: "has run code in the schema of a role that has been renamed"}}

// provedInItsSchemas compares the roles' names in a check's row with the schemas in which the transaction's statements were proved.
// If a role has been renamed, later proofs have its new name, and a client that may have run unproved code keeps its backend.
func (s *session) provedInItsSchemas(row []string) bool {
	r := &s.link.Work.Reach
	missed := func(name string) bool {
		return slices.ContainsFunc(r.Verdicts, func(v *plain.Verdict) bool { return v.Overlooks(name) })
	}
	changes := r.Kinds.Has(plain.AnySetting) || slices.Contains(r.Settings, settings.Role) || slices.Contains(r.Settings, settings.SessionAuthorization)
	if !missed(row[lease.UserColumn]) && !missed(row[lease.SessionUserColumn]) && (!changes || !missed(plain.Unknown)) {
		return true
	}
	rows, err := s.link.AskShielded("SELECT o, pg_get_userbyid(o) FROM unnest($1::oid[]) o", "{"+strings.Join(s.roleOIDs(), ",")+"}")
	proved := err == nil
	for _, role := range rows {
		s.catalog.RoleNames.Store(role[0], role[1])
		proved = proved && !missed(role[1])
	}
	if !proved {
		s.noteOwner(renamedRole)
	}
	return proved
}

// gainedBy returns a custom setting that the client's role has gained since its login, and that a statement would read as empty. Or else "".
func (s *session) gainedBy(v *plain.Verdict) string {
	r := &s.link.Work.Reach
	for _, name := range s.link.Conn.Defaults.Gained(s.client.Login.Defaults) {
		if v.MayTell(name) && !s.env.Knows(name) && !slices.Contains(slices.Concat(r.Settings, r.Locals, v.Settings, v.Locals), name) {
			return name
		}
	}
	return ""
}

// refusesGained fails such a statement.
func (s *session) refusesGained(v *plain.Verdict) bool {
	name := s.gainedBy(v)
	if name != "" {
		s.link.Fail(pool.NewDefault(name))
	}
	return name != ""
}
