package auth

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

// consoleGrace is how long after a console login the same one works without
// the database: long enough to PAUSE, restart the database and look in meanwhile.
const consoleGrace = 15 * time.Minute

// findings are the answers on which a login was admitted. As an authority they admit that login again.
type findings struct {
	asked    backend.Method
	supplied bool // the node needs no client's secret for the role
	stored   storedPassword
	secret   backend.Secret
	defaults *backend.Defaults
	warnings string
	stamp    logins.Stamp
	system   string // the cluster that gave them
	at       time.Time
}

func (f *findings) take(a logins.Admission) {
	f.asked, f.supplied, f.defaults, f.warnings = a.Method, a.Supplied, a.Defaults, a.Warnings
}

func (f *findings) try(_ context.Context, login backend.Login) (logins.Admission, error) {
	if !login.Secret.IsZero() && login.Secret != f.secret {
		return logins.Admission{}, errUnchecked
	}
	return logins.Admission{Method: f.asked, Supplied: f.supplied}, nil
}

func (f *findings) lookUp(context.Context, string) (storedPassword, error) {
	stored := f.stored
	stored.recalled = true
	return stored, nil
}

// errUnchecked answers a password that is not the remembered one. The role may have been given it since.
var errUnchecked = wire.Fatalf("57P03", "the proxy cannot ask the database to check this password, and it is not that of the role's last console login")

// secondOpinion is findings for a database that may be up though the look-up has failed. If it is, it decides.
type secondOpinion struct {
	*findings
	realm   *realm
	failure error // of the look-up
}

func (o secondOpinion) try(ctx context.Context, login backend.Login) (logins.Admission, error) {
	remembered, err := o.findings.try(ctx, login)
	if err != nil || login.Secret.IsZero() != o.secret.IsZero() {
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

// revoked reports whether the database would no longer admit a console client on its findings, and then forgets them.
// Such a client has no backend, so the termination of its role's would not reach it.
func (r *realm) revoked(ctx context.Context, user string, f *findings) bool {
	if r.db.Down() {
		return false
	}
	defer r.db.CheckConsole(user)()
	ctx, cancel := context.WithTimeout(ctx, recheckWait)
	defer cancel()
	revoked := r.refuses(ctx, backend.Login{Database: r.db.Home(), User: user}, f)
	if last := r.console.recall(user); revoked && last != nil && last.secret == f.secret {
		r.console.byUser.CompareAndDelete(user, last)
	}
	return revoked
}

// outlivesMove reports whether the cluster that the node has left in the present pause had admitted a console in that pause.
// The new one cannot judge its keys, even for the same password, and somebody has to RESUME.
func (r *realm) outlivesMove(f *findings) bool {
	return f.system != "" && f.system == r.db.PausedOn() && f.system != r.db.System() && f.at.After(r.db.PausedSince())
}

// dismisses is revoked for an open console, which owns f.
func (r *realm) dismisses(ctx context.Context, user string, f *findings) bool {
	if r.revoked(ctx, user, f) {
		return !r.outlivesMove(f)
	}
	if !r.db.Down() && f.system == r.db.System() {
		f.at = time.Now()
	}
	return false
}

// refuses is false for want of an answer, since the console must outlast the database.
func (r *realm) refuses(ctx context.Context, login backend.Login, f *findings) bool {
	live, err := r.live.since(ctx, login, time.Now())
	if !f.secret.IsZero() {
		login.Secret = f.secret
	}
	if err != nil { // the proxy's own password may be the one that has changed
		return f.refutedBy(r.db.Verify(ctx, login, logins.Stamp{}))
	}
	stored, err := live.lookUp(ctx, login.User)
	checked := err == nil && !f.secret.IsText()
	outdated := stored.barred || checked && !stored.admits(f.secret)
	if checked && !outdated && f.stamp.Rights.Known() && f.stamp.Rights == live.stamp.Rights {
		return false
	}
	return f.refutedBy(live.try(ctx, login)) || outdated
}

// refutedBy takes the outcome of a new trial of the same login.
func (f *findings) refutedBy(admission logins.Admission, err error) bool {
	if err != nil {
		refusal, refused := errors.AsType[*backend.Refusal](err)
		return refused && refusal.Bars()
	}
	replaced := f.defaults != nil && f.defaults.SameDatabase(admission.Defaults) && !f.defaults.SameLogin(admission.Defaults)
	needsNone := admission.Method == backend.Trust || f.supplied && admission.Supplied
	return replaced || f.secret.IsZero() && !needsNone
}

// consoleMemory holds each role's last console login.
type consoleMemory struct{ byUser sync.Map }

func (m *consoleMemory) keep(user string, f findings) {
	m.byUser.Store(user, &f)
}

// forget drops a role's login if that had a password, given as text, which the database has now refused.
func (m *consoleMemory) forget(user string, refused backend.Secret) {
	f := m.recall(user)
	if f != nil && (f.secret == refused || f.secret.IsZero() && refused.IsZero() || f.stored.verifier.IsOf(user, refused)) {
		m.byUser.CompareAndDelete(user, f)
	}
}

func (m *consoleMemory) recall(user string) *findings {
	if f, ok := m.byUser.Load(user); ok && time.Since(f.(*findings).at) < consoleGrace {
		return f.(*findings)
	}
	return nil
}
