package pool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// This file asks the server what a login.Account needs to know to say which clients may stay.

type (
	// Judge tells which secrets of a login are still valid, where only the proxy checks them.
	Judge = logins.Judge
	// Told bounds the commits of which a client may have learnt.
	Told = logins.Told
)

// account returns that of a client's login. It needs p.mu.
func (p *Pool) account(login backend.Login) *logins.Account {
	return p.accounts.Open(login, backend.General)
}

// Advice returns that of a login which has a client.
func (p *Pool) Advice(login backend.Login) *logins.Advice {
	p.mu.Lock()
	defer p.unlock()
	return p.account(login).Advice()
}

// Warden is called ahead of each lease for a login's clients, and may Expel some. Its error is that of the lease.
type Warden func(context.Context, backend.Login) error

// SetWarden must be called before clients join.
func (p *Pool) SetWarden(w Warden) { p.warden.Store(&w) }

// Expel ends some clients of a login. Until they have left, its statements get no backend.
func (p *Pool) Expel(login backend.Login, clients []*Told) {
	p.mu.Lock()
	defer p.unlock()
	if n := p.account(login).Evict(func(m *logins.Member) bool { return slices.Contains(clients, m.Told) }, time.Now()); n > 0 {
		p.note(slog.LevelWarn, "ending clients whose role may no longer use the backend role", "database", login.Database, "backend_role", login.User, "clients", n)
	}
}

// SetJudge must be called before clients join.
func (p *Pool) SetJudge(judge Judge) {
	p.mu.Lock()
	defer p.unlock()
	p.accounts.SetJudge(judge)
}

// Prove goes before Join. A client may have been admitted on cached answers, so its secret is checked again if no backend
// vouches for it and the next would not check it. asked is the method that the server asks of the login.
func (p *Pool) Prove(ctx context.Context, login backend.Login, asked backend.Method) error {
	p.mu.Lock()
	a := p.account(login)
	settled := a.Expect(login.Secret, asked, time.Now())
	if p.unlock(); settled {
		return nil
	} else if asked != backend.Trust {
		_, err := p.Verify(ctx, backend.Login{Database: login.Database, User: login.User, Secret: login.Secret}, logins.Stamp{})
		return err
	}
	if valid, err := p.askJudge(ctx, a); err == nil && !valid(login.Secret) { // after an error, vet asks again
		return wire.Fatalf("28P01", `password authentication failed for user "%s"`, login.User)
	}
	return nil
}

// Join records a client of a login whose secret has been verified, until leave
// is called. While a login has clients, the pool keeps its secret and at least
// one backend. evict is called, and must not block, if the role or the database is
// replaced by another of the same name, or if the client's secret may no longer be used; see login.Standing.
func (p *Pool) Join(login backend.Login, told *Told, evict func()) (leave func()) {
	p.mu.Lock()
	defer p.unlock()
	a := p.account(login)
	m := a.Join(login, told, evict, time.Now())
	return func() {
		p.mu.Lock()
		defer p.unlock()
		if a.Leave(m) {
			p.dispatch()
		}
	}
}

// evict disconnects the clients of any login that match, and returns their number. It needs p.mu.
func (p *Pool) evict(match func(*logins.Member) bool) (n int) {
	now := time.Now()
	for a := range p.accounts.All() {
		n += a.Evict(match, now)
	}
	return n
}

// vetSoon is login.Effects.Vet.
func (p *Pool) vetSoon(a *logins.Account) {
	if p.gate.Closed() {
		return
	}
	p.workers.Go(func() {
		p.mu.Lock()
		defer p.unlock()
		for a.NextVetting(time.Now()) {
			p.unlock()
			_ = p.vet(a) // the next backend to serve asks again
			p.mu.Lock()
		}
		p.dispatch()
	})
}

// vet evicts those of a login's clients who must go. It fails if some client's secret is neither vouched for nor known to be valid.
func (p *Pool) vet(a *logins.Account) (err error) {
	p.mu.Lock()
	defer p.unlock()
	p.closeIdle(func(s *ledger.Slot) bool { return s.Group() == a.Group() && !s.Conn().Alive() })
	if a.NoteGap(nil, time.Now()); p.recheckDue(a) {
		p.unlock()
		p.recheck(a)
		p.mu.Lock()
	}
	if a.NeedsJudge() {
		p.unlock()
		_, err = p.askJudge(p.ctx, a)
		p.mu.Lock()
	}
	if a.EvictFallen(time.Now()); a.NeedsRollCall() {
		p.unlock()
		p.callRoll(a)
		p.mu.Lock()
	}
	if err != nil && !a.AllVouched() {
		return err
	}
	return nil
}

func (p *Pool) askJudge(ctx context.Context, a *logins.Account) (valid func(backend.Secret) bool, err error) {
	judge, asked, key := locked(p, p.accounts.Judge), time.Now(), a.Group().Key()
	if judge == nil {
		return func(backend.Secret) bool { return true }, nil
	}
	if valid, err = judge(ctx, backend.Login{Database: key.Database, User: key.User}); err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.unlock()
	a.NoteVerdict(valid, asked)
	return valid, nil
}

// callRoll asks the server which of a login's leased backends are left.
func (p *Pool) callRoll(a *logins.Account) {
	asked := time.Now()
	called := locked(p, func() []*ledger.Slot {
		return slices.DeleteFunc(slices.Clone(a.Group().Slots()), func(s *ledger.Slot) bool { return !s.Out() || !a.Lives(s) })
	})
	if len(called) == 0 {
		return
	}
	rows, err := p.QueryOwn(p.ctx, "SELECT pid FROM pg_catalog.pg_stat_get_activity(NULL)")
	if err != nil { // the sweep asks again
		return
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	pids := slices.Concat(rows...)
	p.mu.Lock()
	defer p.unlock()
	for _, s := range called {
		if conn := s.Conn(); slices.Contains(pids, fmt.Sprint(conn.PID)) {
			s.Seen = asked
		} else if s.Out() {
			readers.Go(func() { p.noteUnreadEnd(s, conn) })
		}
	}
}

// lastWords is the time for the arrival of what an ended process has sent.
const lastWords = time.Second

// noteUnreadEnd takes a leased backend whose process is gone. It was terminated, unless it has given another reason.
func (p *Pool) noteUnreadEnd(s *ledger.Slot, conn *backend.Conn) {
	select {
	case <-conn.ReadToEnd():
	case <-time.After(lastWords):
	}
	p.mu.Lock()
	defer p.unlock()
	p.noteEnd(s, logins.End{Terminated: !conn.Expired()})
}

// recheckWait bounds each step of a recheck. Without an answer the clients stay in doubt, and the sweep asks again.
const recheckWait = 2 * time.Second

func (p *Pool) recheckDue(a *logins.Account) bool {
	return !p.gate.Paused() && a.RecheckDue(time.Now())
}

// recheck asks whether the server still admits a login, if that is due. Callers that wait for one another share the next answer.
func (p *Pool) recheck(a *logins.Account) {
	called := time.Now()
	a.Rechecking.Lock()
	defer a.Rechecking.Unlock()
	p.mu.Lock()
	login, due := a.Login(), a.Rechecked().Before(called) && p.recheckDue(a)
	found := logins.Recheck{Asked: time.Now(), Secret: login.Secret}
	if p.unlock(); !due {
		return
	}
	ctx, cancel := context.WithTimeout(p.ctx, recheckWait)
	defer cancel()
	changes, _ := p.QueryOften(ctx, logins.ChangingSQL) // the proxy's own login may be the one that fails
	found.Changing = len(changes) > 0
	found.Stamp, _ = p.stamps.Read(ctx, login.Database, login.User)
	found.Admitted, found.Known = p.stillAdmits(ctx, a, login.Secret, found.Stamp)
	p.mu.Lock()
	defer p.unlock()
	a.NoteRecheck(found, time.Now())
}

// stillAdmits lets the look-up spare the server a login, if that shows everything that a login would test.
func (p *Pool) stillAdmits(ctx context.Context, a *logins.Account, secret backend.Secret, stamp logins.Stamp) (admitted, known bool) {
	began := time.Now()
	var valid func(backend.Secret) bool
	if stamp != (logins.Stamp{}) && !secret.IsText() {
		valid, _ = p.askJudge(ctx, a) // without it, a login tells
	}
	p.mu.Lock()
	checked, same := a.Checked(), a.HasRights(stamp.Rights)
	p.unlock()
	switch {
	case valid != nil && checked && !secret.IsZero() && !valid(secret):
		return false, true
	case valid != nil && same:
		return true, true
	}
	ctx, cancel := context.WithTimeout(p.ctx, recheckWait)
	defer cancel()
	trial, err := p.logInOnce(ctx, a, backend.Login{})
	if err != nil {
		refusal, refused := errors.AsType[*backend.Refusal](err)
		// The server tests the password first, so a supplied one that it refuses may hide that the role is shut out.
		return false, refused && (refusal.Bars() || refusal.Unsupplied() && stamp != logins.Stamp{} && !stamp.Rights.MayLogIn())
	}
	trial.Conn.Quit() // nobody has asked for it, and its database may be about to be dropped
	trial.Release()
	p.mu.Lock()
	defer p.unlock()
	a.LearnRights(stamp.Rights, began)
	return true, checked || valid != nil
}
