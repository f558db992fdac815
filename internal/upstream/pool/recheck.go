package pool

import (
	"context"
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

// This file asks whether the server still admits a login whose clients may have sat out a purge. That a backend
// has opened since does not show it: its login may have begun before the change, or the change may not be committed yet.

// recheckWait bounds each step. Without an answer the clients stay in doubt, and the sweep asks again.
const recheckWait = 2 * time.Second

// changingSQL finds a transaction that has changed some role, and has yet to end.
const changingSQL = `SELECT 1 FROM pg_catalog.pg_lock_status() WHERE mode = 'RowExclusiveLock'
AND relation = 'pg_catalog.pg_authid'::pg_catalog.regclass LIMIT 1`

// guardedFor is how long a change that may be another role's costs a login for each lease. After that the sweep looks.
const guardedFor = 10 * time.Second

func (g *group) guarded(now time.Time) bool { return now.Sub(g.changing) < guardedFor }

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

// recheckDue reports whether it is time to ask: at once, and then at ever longer intervals, and when a purge must be over.
func (p *Pool) recheckDue(g *group, now time.Time) bool {
	waited := g.rechecked.Sub(g.doubted)
	if over := g.lost.Add(longestPurge); !g.changing.IsZero() || g.rechecked.Before(over) && !now.Before(over) {
		waited = min(waited, rollInterval)
	}
	return p.judge != nil && !p.paused && g.standing.AnyDoubted(now) && (g.guarded(now) || waited < 0 || now.Sub(g.rechecked) > max(rollInterval, waited)) &&
		g.has(func(s *slot) bool { return s.state == dialing && !s.spent || p.lives(s) })
}

// awaitsChange reports whether s may not wait for a statement, since a change of its role may be committed at any moment.
func (p *Pool) awaitsChange(s *slot) bool {
	return !s.group.changing.IsZero() && s.group.guarded(time.Now()) && s.kind.ServesClients() && s.group.standing.AnyDoubted(p.oldest(s.group, anySlot))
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
	stamp, _ := p.stamps.Read(ctx, g.key.database, g.key.user)
	admitted, known := p.stillAdmits(ctx, g, secret, stamp)
	changing := len(changes) > 0 && !stamp.Settled

	p.mu.Lock()
	defer p.unlock()
	if !changing {
		g.changing = time.Time{}
	} else if stamp.Password != "" || g.changing.IsZero() && g.rechecked.Before(g.doubted) {
		g.changing = asked
	}
	g.rechecked = asked
	switch {
	case !known || g.checked && g.secret != secret:
	case !admitted:
		g.standing.Outdate()
		p.evictFallen(g)
	case changing:
	case asked.Sub(g.lost) < longestPurge: // the change may yet follow
		g.standing.Credit(asked.Add(-longestPurge))
	default:
		if g.standing.Credit(asked); g.doubted.Before(asked) {
			g.standing.Confirm()
		}
	}
}

// stillAdmits lets the look-up spare the server a login, if that shows everything that a login would test.
func (p *Pool) stillAdmits(ctx context.Context, g *group, secret backend.Secret, stamp logins.Stamp) (admitted, known bool) {
	began := time.Now()
	var valid func(backend.Secret) bool
	if stamp != (logins.Stamp{}) && !secret.IsText() {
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
	trial, err := p.logInOnce(ctx, g, use{})
	if err != nil {
		refusal, refused := errors.AsType[*backend.Refusal](err)
		return false, refused && refusal.Bars()
	}
	trial.Conn.Quit() // nobody has asked for it, and its database may be about to be dropped
	trial.Release()
	p.mu.Lock()
	defer p.unlock()
	p.learnRights(g, stamp.Rights, began)
	return true, checked || valid != nil
}
