package auth

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/front/rolemap"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// join makes an authenticated client one of a login's, or of the login that role-map puts in its place.
func (a *attempt) join(ctx context.Context, client *Client, login backend.Login, asked backend.Method) error {
	db := a.realm.db
	shared, unwatch, err := a.mapped(ctx, client, login)
	if err != nil {
		return err
	} else if unwatch == nil {
		if err = db.Prove(ctx, login, asked); err == nil {
			client.leave = db.Join(login, &client.Told, client.Evict)
		}
		return err
	}
	client.Login, shared.Startup = shared, login.Startup
	leave := db.Join(shared, &client.Told, client.Evict)
	client.leave = func() {
		leave()
		unwatch()
	}
	return nil
}

// mapped returns the login whose backends a client gets, and what ends the watch over it. That is nil if it gets its own role's,
// as it does wherever the other role would give it more, or other settings.
func (a *attempt) mapped(ctx context.Context, client *Client, own backend.Login) (shared backend.Login, unwatch func(), err error) {
	r := a.realm
	if shared = (backend.Login{Database: own.Database, User: rolemap.Find(r.rules, own.User)}); shared.User == "" {
		return shared, nil, nil
	}
	unmapped := func(why string) (backend.Login, func(), error) {
		if _, told := r.unmapped.LoadOrStore([2]string{shared.User, why}, true); !told {
			r.live.log.Warn("role-map does not apply to some clients, since "+why, "database", own.Database, "user", own.User, "backend_role", shared.User)
		}
		return shared, nil, nil
	}
	live, err := r.live.since(ctx, shared, a.arrived)
	if err != nil {
		return shared, nil, err
	}
	admission, err := live.try(ctx, shared)
	if shared.Defaults = admission.Defaults; wire.HasCode(err, "53300") || ctx.Err() != nil {
		return shared, nil, err
	}
	switch {
	case err != nil || admission.Method != backend.Trust && !admission.Supplied:
		return unmapped("the proxy cannot log in as the backend role by itself; see backend-password-roles")
	case own.Defaults.Superuser() || shared.Defaults.Superuser():
		return unmapped("one of the roles is a superuser")
	case client.Triggered:
		return unmapped("the database has a login trigger")
	case !own.Defaults.SetsAlike(shared.Defaults, shared.User):
		return unmapped("the two roles have different defaults")
	}
	unwatch, admitted, err := r.warden.Admit(ctx, own.Defaults, shared, &client.Told)
	if err != nil {
		return unmapped("the proxy cannot read memberships: " + err.Error())
	} else if !admitted {
		return unmapped("their role may not SET ROLE to the backend role")
	}
	return shared, unwatch, nil
}
