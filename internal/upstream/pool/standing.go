package pool

import (
	"context"
	"maps"
	"slices"
	"time"

	"pgcarpool/internal/upstream/backend"
)

// standing decides whether a login's clients may use a newer secret than they have proved.
//
// Directly, a session outlasts a change of password until the server ends it. Here a client has no backend of its own,
// so it goes on with those that a newer secret opens, until a purge: the server ends all that its login had. From then
// on only clients with the newest secret remain: the others could not log in again.
//
// A busy login opens new backends during a purge. So any loss counts as one, unless a backend survives that it would have hit.
// A purge that finds no backend leaves no trace. So a time without any counts as one too, and the pool tries to avoid such a time.
type standing struct {
	checked   bool                    // the server has asked for the group's secret
	proved    backend.Secret          // by the latest client
	lost      time.Time               // when it last ended one of the group's backends
	listed    time.Time               // a purge would have listed every backend that was open by then
	shaken    bool                    // it has not accepted the secret since the loss
	unwatched bool                    // clients have been without any backend, and the judge has not been asked since
	outdated  map[backend.Secret]bool // their clients stay only if the loss was no purge
	reviews   int                     // how many were asked for
	reviewing bool
	judging   bool // judgeLosses runs
	unjudged  bool // and has yet to ask about the latest loss
}

const (
	longestPurge = time.Minute // from the listing of backends to the end of the last
	purgeGap     = time.Second // between the ends of two
	lastWords    = time.Second // for the arrival of what an ended process has sent

	processesSQL = "SELECT pid FROM pg_catalog.pg_stat_get_activity(NULL)"
)

// Judge tells which secrets of a login are still valid, where the server asks for none and only the proxy checks them.
type Judge func(ctx context.Context, login backend.Login) (valid func(backend.Secret) bool, err error)

// SetJudge must be called before clients join.
func (p *Pool) SetJudge(judge Judge) {
	p.mu.Lock()
	defer p.unlock()
	p.judge = judge
}

// noteLoss notes that the server has ended a backend.
func (p *Pool) noteLoss(s *slot) {
	if s.ended {
		return
	}
	s.ended = true
	g, now := s.group, time.Now()
	g.lost, g.shaken, g.cutOff = now, true, g.cutOff || !p.paused
	g.listed = slices.MaxFunc([]time.Time{g.listed, s.dialled, now.Add(-longestPurge)}, time.Time.Compare)
	p.doubtOlderSecrets(g)
}

// noteGap notes if g has no backend that a purge would hit. A dial under way counts if an earlier backend has lasted until it began.
func (g *group) noteGap(dialsCount bool) {
	if !g.has(func(s *slot) bool {
		return s.state != closing && s.state != lingering && !s.ended && (s.conn != nil || dialsCount)
	}) {
		g.shaken, g.unwatched = true, g.members.Len() > 0
	}
}

// judgeGap is called before a backend first serves clients.
func (p *Pool) judgeGap(g *group) {
	p.mu.Lock()
	unwatched := g.unwatched
	p.unlock()
	if unwatched && p.askJudge(g) == nil {
		p.mu.Lock()
		defer p.unlock()
		if g.unwatched = false; !g.reviewing {
			g.outdated = nil
		}
	}
}

func (g *group) needsWatch() bool {
	return g.hasOlderSecret() || !g.checked && !g.proved.IsZero() && g.secrets[g.proved] < g.members.Len()
}

// guards reports whether closing s would cost clients with an older secret their sessions.
func (s *slot) guards() bool {
	return s.group.needsWatch() && !s.group.has(func(other *slot) bool { return other != s && other.works() })
}

// witnesses reports whether s is kept for such clients. No statement runs on it, so none can have it closed.
func (s *slot) witnesses() bool {
	fit := func(s *slot) bool {
		return s.kind == backend.Internal && s.state == idle && s.startup == backend.Startup{}
	}
	return fit(s) && s.group.needsWatch() && !s.group.has(func(other *slot) bool { return other != s && fit(other) })
}

// noteUnreadEnds takes leased backends whose processes are gone. Each is a loss, unless the server has given another reason.
func (p *Pool) noteUnreadEnds(gone map[*slot]*backend.Conn) {
	ctx, cancel := context.WithTimeout(p.ctx, lastWords)
	defer cancel()
	for _, conn := range gone {
		conn.ReadToEnd()
	}
	for s, conn := range gone {
		select {
		case <-conn.ReadToEnd():
		case <-ctx.Done():
		}
		p.mu.Lock()
		if !conn.Expired() {
			p.noteLoss(s)
		}
		s.ended = true
		s.group.noteGap(false)
		p.unlock()
	}
}

// learnSecret takes a dial whose secret the server has accepted.
func (p *Pool) learnSecret(d *dial) {
	g := d.slot.group
	d.slot.secret = d.login.Secret
	if d.request.fresh && d.request.queue.defaults == nil && g.secret != d.login.Secret {
		if g.secret = d.login.Secret; !g.limited() {
			g.refusal = nil
		}
	}
	if g.checked = true; g.shaken && g.secret == d.login.Secret {
		p.doubtOlderSecrets(g)
		g.shaken = d.slot.dialled.Before(g.lost)
	}
}

func (p *Pool) doubtOlderSecrets(g *group) {
	p.doubt(g, func(secret backend.Secret) bool { return g.checked && secret != g.secret })
	if len(g.outdated) == 0 && !p.needsJudge(g) || p.closed {
		return
	}
	if p.needsJudge(g) {
		if g.unjudged, g.heldSince = true, time.Now(); !g.judging {
			g.judging = true
			p.workers.Go(func() { p.judgeLosses(g) })
		}
	}
	if g.reviews++; !g.reviewing {
		g.reviewing = true
		p.workers.Go(func() {
			for p.review(g) {
			}
		})
	}
}

// judgeLosses asks the judge at once, and again after each further loss, since g's statements wait meanwhile.
func (p *Pool) judgeLosses(g *group) {
	p.callRoll(g)
	p.mu.Lock()
	defer p.unlock()
	for g.unjudged {
		g.unjudged = false
		p.unlock()
		_ = p.askJudge(g) // the review asks again
		p.mu.Lock()
	}
	g.judging = false
	p.dispatch()
}

func (p *Pool) askJudge(g *group) error {
	p.mu.Lock()
	judge, needed := p.judge, p.needsJudge(g)
	p.unlock()
	if !needed {
		return nil
	}
	valid, err := judge(p.ctx, backend.Login{Database: g.key.database, User: g.key.user})
	p.mu.Lock()
	defer p.unlock()
	p.doubt(g, func(secret backend.Secret) bool { return err == nil && !secret.IsZero() && !valid(secret) })
	return err
}

func (p *Pool) needsJudge(g *group) bool { return p.judge != nil && !g.checked && !g.secret.IsZero() }

// doubt marks clients' secrets as outdated, and evicts at once those for which no backend seems to have survived.
func (p *Pool) doubt(g *group, outdated func(backend.Secret) bool) {
	for e := g.members.Front(); e != nil; e = e.Next() {
		if secret := e.Value.(*member).secret; outdated(secret) {
			if g.outdated == nil {
				g.outdated = map[backend.Secret]bool{}
			}
			g.outdated[secret] = true
		}
	}
	p.evictPurged(g, func(s *slot) bool { return s.state != idle || s.conn.Alive() })
}

// evictPurged evicts the clients with outdated secrets, unless a live backend shows that there was no purge.
// One that a client's own secret has opened is older than the change of password, and so than any purge after it.
func (p *Pool) evictPurged(g *group, lives func(*slot) bool) {
	if len(g.outdated) == 0 {
		return
	}
	purged := maps.Clone(g.outdated)
	for _, s := range g.slots {
		switch {
		case s.conn == nil || s.state == closing || s.state == lingering || s.ended || !lives(s):
		case s.opened.Before(g.listed):
			return
		case !s.secret.IsZero():
			delete(purged, s.secret)
		}
	}
	p.evict(g, func(m *member) bool { return purged[m.secret] })
}

// callRoll asks the server which of g's leased backends are left, if some client may have an outdated secret.
// The end of one goes unseen while its client reads nothing, and no new backend may serve before a purge has been noticed.
func (p *Pool) callRoll(g *group) {
	var called []*slot
	p.mu.Lock()
	if g.hasOlderSecret() || p.needsJudge(g) {
		called = slices.DeleteFunc(slices.Clone(g.slots), func(s *slot) bool { return s.state != leased || s.ended || !p.current(s) })
	}
	p.unlock()
	if len(called) == 0 {
		return
	}
	rows, err := p.QueryOwn(p.ctx, processesSQL)
	pids := slices.Concat(rows...)
	gone := map[*slot]*backend.Conn{}
	p.mu.Lock()
	for _, s := range called {
		if err == nil && s.state == leased && !slices.Contains(pids, s.pid()) {
			gone[s] = s.conn
		}
	}
	p.unlock()
	p.noteUnreadEnds(gone)
}

func (g *group) hasOlderSecret() bool { return g.checked && g.secrets[g.secret] < g.members.Len() }

// review settles g's latest loss, once a purge would be over. It asks the server which backends have survived.
func (p *Pool) review(g *group) (again bool) {
	p.callRoll(g)
	p.mu.Lock()
	reviews := g.reviews
	p.unlock()
	select {
	case <-p.ctx.Done():
	case <-time.After(purgeGap):
	}
	err := p.askJudge(g)
	rows, _ := p.QueryOwn(p.ctx, processesSQL) // without an answer, none is known to have survived
	pids := slices.Concat(rows...)

	p.mu.Lock()
	defer p.unlock()
	p.evictPurged(g, func(s *slot) bool { return slices.Contains(pids, s.pid()) })
	if g.reviewing = (err != nil || g.reviews != reviews) && g.members.Len() > 0 && !p.closed; !g.reviewing {
		g.outdated = nil
	}
	return g.reviewing
}
