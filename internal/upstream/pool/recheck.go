package pool

import (
	"context"
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// This file asks whether the server still admits a login whose clients may have sat out a purge. That a backend
// has opened since does not show it: its login may have begun before the change, or the change may not be committed yet.

// recheckWait bounds each step. Without an answer the clients stay in doubt, and the sweep asks again.
const recheckWait = 2 * time.Second

// changingSQL finds a transaction that has changed a role, and has yet to end.
const changingSQL = `SELECT 1 FROM pg_catalog.pg_lock_status() WHERE mode = 'RowExclusiveLock'
AND relation IN ('pg_catalog.pg_authid'::pg_catalog.regclass, 'pg_catalog.pg_auth_members'::pg_catalog.regclass) LIMIT 1`

// doubt takes a time at which g's clients may have been purged.
func (g *group) doubt(now time.Time) {
	g.doubted = now
	g.standing.Doubt()
}

// noteGap puts g's clients in doubt if they have no backend but a new one, which may be nil. A purge that finds none leaves no trace.
func (p *Pool) noteGap(g *group, opened *slot) {
	if !g.has(func(s *slot) bool { return s != opened && p.lives(s) }) {
		g.doubt(time.Now())
	}
}

// recheckDue reports whether it is time to ask: at once, and then at ever longer intervals.
func (p *Pool) recheckDue(g *group, now time.Time) bool {
	waited := g.rechecked.Sub(g.doubted)
	return p.judge != nil && !p.paused && g.standing.AnyDoubted(now) && (g.changing || waited < 0 || now.Sub(g.rechecked) > max(rollInterval, waited))
}

// awaitsChange reports whether s may not wait for a statement, since a change of its role may be committed at any moment.
func (p *Pool) awaitsChange(s *slot) bool {
	return s.group.changing && s.kind.ServesClients() && s.group.standing.AnyDoubted(p.oldest(s.group, anySlot))
}

// recheck asks if that is due. Callers that wait for one another share the next answer.
func (p *Pool) recheck(g *group) {
	called := time.Now()
	g.rechecking.Lock()
	defer g.rechecking.Unlock()
	p.mu.Lock()
	asked, secret := time.Now(), g.secret
	due := g.rechecked.Before(called) && p.recheckDue(g, asked)
	if p.unlock(); !due {
		return
	}
	ctx, cancel := context.WithTimeout(p.ctx, recheckWait)
	defer cancel()
	changes, _ := p.QueryOwn(ctx, changingSQL) // the proxy's own login may be the one that fails
	admitted, known := p.stillAdmits(ctx, g, secret)

	p.mu.Lock()
	defer p.unlock()
	g.changing = len(changes) > 0 && (g.changing || g.rechecked.Before(g.doubted))
	g.rechecked = asked
	switch {
	case !known || g.checked && g.secret != secret:
	case !admitted:
		g.standing.Outdate()
	case len(changes) > 0:
	case asked.Sub(g.lost) < longestPurge: // the change may yet follow
		g.standing.Credit(asked.Add(-longestPurge))
	default:
		if g.standing.Credit(asked); g.doubted.Before(asked) {
			g.standing.Confirm()
		}
	}
}

// stillAdmits lets the look-up spare the server a login, if that shows everything that a login would test.
func (p *Pool) stillAdmits(ctx context.Context, g *group, secret backend.Secret) (admitted, known bool) {
	stamp, err := p.stamps.Read(ctx, g.key.database, g.key.user)
	var valid func(backend.Secret) bool
	if err == nil && !secret.IsText() {
		valid, _ = p.askJudge(ctx, g) // without it, a login tells
	}
	p.mu.Lock()
	checked, same := g.checked, stamp.Rights.Known() && stamp.Rights == g.rights
	p.unlock()
	switch {
	case valid != nil && checked && !secret.IsZero() && !valid(secret):
		return false, true
	case valid != nil && same:
		return true, true
	}
	ctx, cancel := context.WithTimeout(p.ctx, recheckWait)
	defer cancel()
	if err := p.logInOnce(ctx, g, use{}); err != nil {
		refusal, refused := errors.AsType[*backend.Refusal](err)
		return false, refused && refusal.Bars()
	}
	p.mu.Lock()
	defer p.unlock()
	g.rights = stamp.Rights
	return true, checked || valid != nil
}
