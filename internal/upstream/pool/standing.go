package pool

import (
	"context"
	"time"

	"pgcarpool/internal/upstream/backend"
)

// standing decides whether a login's clients may use a newer secret than they have proved.
//
// Directly, a session outlasts a change of password until the server ends it. Here a client has no backend of its own,
// so it goes on with those that a newer secret opens, until the server ends any of its login's. From then on only
// clients with the newest secret remain: the others could not log in again.
type standing struct {
	checked bool      // the server has asked for the group's secret
	lost    time.Time // when it last ended one of the group's backends
	shaken  bool      // it has not accepted the secret since
	asking  bool      // the Judge is at work
}

// Judge tells which secrets of a login are still valid, where the server asks for none and only the proxy checks them.
type Judge func(ctx context.Context, login backend.Login) (valid func(backend.Secret) bool, err error)

// SetJudge must be called before clients join.
func (p *Pool) SetJudge(judge Judge) {
	p.mu.Lock()
	defer p.unlock()
	p.judge = judge
}

// noteLoss notes that the server has ended a backend of g.
func (p *Pool) noteLoss(g *group) {
	g.lost, g.shaken = time.Now(), true
	p.evictOutdated(g)
	if judge := p.judge; judge != nil && !g.checked && !g.secret.IsZero() && !g.asking && !p.closed {
		g.asking = true
		p.workers.Go(func() { p.askJudge(judge, g) })
	}
}

// askJudge evicts the clients whose secrets are not valid after g's latest loss.
func (p *Pool) askJudge(judge Judge, g *group) {
	for again := true; again; {
		began := time.Now()
		valid, err := judge(p.ctx, backend.Login{Database: g.key.database, User: g.key.user})
		if err != nil {
			time.Sleep(recoveryInterval)
		}
		p.mu.Lock()
		p.evict(g, func(m member) bool { return err == nil && !m.secret.IsZero() && !valid(m.secret) })
		again = (err != nil || g.lost.After(began)) && g.members.Len() > 0 && !p.closed
		g.asking = again
		p.unlock()
	}
}

// learnSecret takes a dial whose secret the server has accepted.
func (p *Pool) learnSecret(d *dial) {
	g := d.slot.group
	if d.request.fresh && d.request.queue.defaults == nil && g.secret != d.login.Secret {
		g.shaken = g.shaken || d.first // there was no backend to end
		if g.secret = d.login.Secret; !g.limited() {
			g.refusal = nil
		}
	}
	if g.checked = true; g.shaken && g.secret == d.login.Secret {
		p.evictOutdated(g)
		g.shaken = d.slot.since.Before(g.lost)
	}
}

func (p *Pool) evictOutdated(g *group) {
	p.evict(g, func(m member) bool { return g.checked && m.secret != g.secret })
}
