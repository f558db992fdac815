package auth

import (
	"context"
	"errors"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/front/rolemap"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// join makes an authenticated client one of a login's, or of the login that role-map puts in its place.
func (a *attempt) join(ctx context.Context, client *Client, login backend.Login, asked backend.Method) error {
	db := a.realm.db
	shared, watch, err := a.mapped(ctx, client, login)
	if err != nil {
		return err
	} else if watch == nil {
		if err = db.Prove(ctx, login, asked); err == nil {
			client.leave = db.Join(login, &client.Told, client.Evict)
		}
		return err
	}
	client.Login, client.Watch, shared.Startup = shared, watch, login.Startup
	leave := db.Join(shared, &client.Told, client.Evict)
	client.leave = func() {
		leave()
		watch.Leave()
	}
	return nil
}

// mapped returns the login whose backends a client gets, and the watch over it. That is nil if it gets its own role's,
// as it does wherever the other role would give it more, or other settings.
func (a *attempt) mapped(ctx context.Context, client *Client, own backend.Login) (shared backend.Login, _ *rolemap.Watch, err error) {
	r := a.realm
	if shared = (backend.Login{Database: own.Database, User: rolemap.Find(r.rules, own.User)}); shared.User == "" {
		return shared, nil, nil
	}
	unmapped := func(why string) (backend.Login, *rolemap.Watch, error) {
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
	case err != nil && !isVerdict(err):
		return shared, nil, r.undecided(err)
	case err != nil || admission.Method != backend.Trust && !admission.Supplied:
		return unmapped("the proxy cannot log in as the backend role by itself; see backend-password-roles")
	case own.Defaults.Superuser() || shared.Defaults.Superuser():
		return unmapped("one of the roles is a superuser")
	case client.Triggered:
		return unmapped("the database has a login trigger")
	case !own.Defaults.SetsAlike(shared.Defaults, shared.User):
		return unmapped("the two roles have different defaults")
	}
	watch, err := r.warden.Admit(ctx, own.Defaults, shared, &client.Told)
	switch {
	case err != nil && !isVerdict(err):
		return shared, nil, r.undecided(err)
	case err != nil:
		return unmapped("the proxy cannot read memberships: " + err.Error())
	case watch == nil:
		return unmapped("their role may not SET ROLE to the backend role")
	}
	return shared, watch, nil
}

// isVerdict reports whether the server has refused a login or a right, and would do so again. After any other error it is unknown which role is the client's.
func isVerdict(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	if refusal, refused := errors.AsType[*backend.Refusal](err); refused {
		e, ok = refusal.Err, true
	}
	return ok && slices.Contains([]string{"28", "42"}, e.Class())
}

func (r *realm) undecided(err error) error {
	r.live.log.Warn("cannot tell whether role-map applies to a client", "error", err)
	return wire.Fatalf("57P03", "the proxy could not check whether role-map applies to this role; its log gives the cause")
}
