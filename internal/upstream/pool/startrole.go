package pool

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

var errNamesake = wire.Fatalf("28000", "the role that this session took at its login has gone, and another has its name")

// StartRole returns a new client's backend.Login.StartRole. An error is ctx's or a *wire.Error.
func (p *Pool) StartRole(ctx context.Context, login backend.Login) (string, error) {
	name := backend.RoleAtLogin(login.Defaults, login.Startup.Settings())
	if name == "" {
		return "", nil
	}
	rows, err := p.QueryOften(ctx, "SELECT pg_catalog.to_regrole(pg_catalog.quote_ident($1))::pg_catalog.oid", name)
	switch {
	case wire.HasCode(err, logins.CodeBadEncoding), err == nil && rows[0][0] == "": // the server will refuse the login, or start it in no role
		return "", nil
	case err != nil:
		return "", gate.Unavailable()
	}
	return settings.RoleValue(rows[0][0], name), nil
}

// RoleNow returns a settings.RoleValue with the name that its role has now. It returns it as it is if the role has gone, or the server cannot say.
func (p *Pool) RoleNow(ctx context.Context, role string) string {
	oid := settings.RoleOID(role)
	rows, _ := p.QueryOften(ctx, "SELECT name FROM pg_catalog.pg_get_userbyid($1::pg_catalog.oid) name WHERE pg_catalog.to_regrole(pg_catalog.quote_ident(name)) IS NOT NULL", oid)
	if len(rows) == 0 {
		return role
	}
	return settings.RoleValue(oid, rows[0][0])
}
