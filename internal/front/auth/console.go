package auth

import (
	"context"
	"errors"
	"sync"
	"time"

	"pgcarpool/internal/pg/password"
	"pgcarpool/internal/upstream/backend"
	"pgcarpool/internal/upstream/pool"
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
	triggered bool
	at        time.Time
}

func (f *findings) try(_ context.Context, login backend.Login) (pool.Admission, error) {
	if !login.Secret.IsZero() && login.Secret != f.secret {
		return pool.Admission{}, password.ErrWrong
	}
	return pool.Admission{Method: f.asked}, nil
}

func (f *findings) lookUp(context.Context, string) (storedPassword, error) { return f.stored, nil }

func (*findings) doubt(string) {}

// secondOpinion is findings for a database that may be up though the look-up has failed. If it is, it decides.
type secondOpinion struct {
	*findings
	gate    *Gate
	failure error // of the look-up
}

func (o secondOpinion) try(ctx context.Context, login backend.Login) (pool.Admission, error) {
	remembered, err := o.findings.try(ctx, login)
	if err != nil || login.Secret != o.secret {
		return remembered, err
	}
	admission, err := o.gate.db.Verify(ctx, login, pool.Stamp{})
	if refusal, ok := errors.AsType[*backend.Refusal](err); ok && refusal.Err.Code != "53300" {
		o.gate.console.byUser.CompareAndDelete(login.User, o.findings)
		return admission, err
	} else if err == nil && admission.Method == backend.Trust && !o.secret.IsZero() { // only the look-up could check it
		return admission, o.failure
	}
	return remembered, ctx.Err()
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
