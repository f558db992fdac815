package auth

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

// consoleGrace is how long after a console login the same one works without
// the database: long enough to PAUSE, restart the database and look in meanwhile.
const consoleGrace = 15 * time.Minute

// findings are the answers on which a login was admitted. As an authority they admit that login again.
type findings struct {
	asked     backend.Method
	stored    storedPassword
	secret    backend.Secret
	defaults  *backend.Defaults
	warnings  string
	triggered bool
	at        time.Time
}

func (f *findings) try(_ context.Context, login backend.Login) (logins.Admission, error) {
	if !login.Secret.IsZero() && login.Secret != f.secret {
		return logins.Admission{}, password.ErrWrong
	}
	return logins.Admission{Method: f.asked}, nil
}

func (f *findings) lookUp(context.Context, string) (storedPassword, error) { return f.stored, nil }

func (*findings) doubt(string) {}

// secondOpinion is findings for a database that may be up though the look-up has failed. If it is, it decides.
type secondOpinion struct {
	*findings
	realm   *realm
	failure error // of the look-up
}

func (o secondOpinion) try(ctx context.Context, login backend.Login) (logins.Admission, error) {
	remembered, err := o.findings.try(ctx, login)
	if err != nil || login.Secret != o.secret {
		return remembered, err
	}
	admission, err := o.realm.db.Verify(ctx, login, logins.Stamp{})
	if refusal, ok := errors.AsType[*backend.Refusal](err); ok && refusal.Err.Code != "53300" {
		o.realm.console.byUser.CompareAndDelete(login.User, o.findings)
		return admission, err
	} else if err == nil && admission.Method == backend.Trust && !o.secret.IsZero() { // only the look-up could check it
		return admission, o.failure
	}
	return remembered, ctx.Err()
}

// orRemembered is a live authority for a primary that may just have been fenced, so that a trial login or a look-up finds none.
type orRemembered struct {
	authority
	remembered *findings
	db         Database
}

func (o orRemembered) lookUp(ctx context.Context, user string) (storedPassword, error) {
	stored, err := o.authority.lookUp(ctx, user)
	if wire.HasCode(err, "57P03") && o.db.Down() {
		return o.remembered.lookUp(ctx, user)
	}
	return stored, err
}

func (o orRemembered) try(ctx context.Context, login backend.Login) (logins.Admission, error) {
	admission, err := o.authority.try(ctx, login)
	if wire.HasCode(err, "57P03") && (login.Secret.IsZero() || login.Secret == o.remembered.secret) {
		return o.remembered.try(ctx, login)
	}
	return admission, err
}

// recheckWait bounds the wait of a console command for the database.
const recheckWait = 2 * time.Second

// revoked reports whether the database says that a console client's secret no longer admits it.
// Such a client has no backend, so the termination of its role's would not reach it.
func (r *realm) revoked(ctx context.Context, login backend.Login) bool {
	if login.Secret.IsZero() || r.db.Down() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, recheckWait)
	defer cancel()
	login = backend.Login{Database: login.Database, User: login.User, Secret: login.Secret}
	var admission logins.Admission
	live, err := r.live.since(ctx, backend.Login{Database: login.Database, User: login.User}, time.Now())
	if err == nil {
		admission, err = live.try(ctx, login)
	} else { // the proxy's own password may be the one that has changed
		admission, err = r.db.Verify(ctx, login, logins.Stamp{})
	}
	if err == nil && admission.Method == backend.Trust {
		valid, err := r.live.judge(ctx, backend.Login{Database: login.Database, User: login.User})
		return err == nil && !valid(login.Secret)
	}
	refusal, ok := errors.AsType[*backend.Refusal](err)
	return ok && refusal.Err.Class() == "28"
}

// consoleMemory holds each role's last console login.
type consoleMemory struct{ byUser sync.Map }

func (m *consoleMemory) keep(user string, f findings) {
	f.at = time.Now()
	m.byUser.Store(user, &f)
}

func (m *consoleMemory) recall(user string) *findings {
	if f, ok := m.byUser.Load(user); ok && time.Since(f.(*findings).at) < consoleGrace {
		return f.(*findings)
	}
	return nil
}
