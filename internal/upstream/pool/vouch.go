package pool

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

// This file tells a group's login.Standing which backends live, and evicts the clients for whom none vouches.

const (
	longestPurge = time.Minute // from the listing of a role's backends to the end of the last
	lastWords    = time.Second // for the arrival of what an ended process has sent
	rollInterval = 500 * time.Millisecond
)

// Judge tells which secrets of a login are still valid, where the server asks for none and only the proxy checks them.
type Judge func(ctx context.Context, login backend.Login) (valid func(backend.Secret) bool, err error)

// SetJudge must be called before clients join.
func (p *Pool) SetJudge(judge Judge) {
	p.mu.Lock()
	defer p.unlock()
	p.judge = judge
}

// Prove goes before Join. A client may have been admitted on cached answers, so its secret is checked again if no backend
// vouches for it and the next would not check it. asked is the method that the server asks of the login.
func (p *Pool) Prove(ctx context.Context, login backend.Login, asked backend.Method) error {
	p.mu.Lock()
	g := p.group(login)
	g.checked = asked != backend.Trust
	g.standing.Expect(login.Secret, time.Now())
	settled := login.Secret.IsZero() || g.standing.Vouched(login.Secret, p.oldest(g, anySlot)) || g.checked && login.Secret == g.secret
	p.unlock()
	if settled {
		return nil
	} else if asked != backend.Trust {
		_, err := p.Verify(ctx, backend.Login{Database: login.Database, User: login.User, Secret: login.Secret}, logins.Stamp{})
		return err
	}
	if valid, err := p.askJudge(ctx, g); err == nil && !valid(login.Secret) { // after an error, vet asks again
		return wire.Fatalf("28P01", `password authentication failed for user "%s"`, login.User)
	}
	return nil
}

func (p *Pool) lives(s *slot) bool {
	return s.conn != nil && s.state != closing && s.state != lingering && !s.ended && p.current(s)
}

func isIdle(s *slot) bool { return s.state == idle }

// oldest returns when the oldest of g's backends that match was opened, or a time to come if none does.
func (p *Pool) oldest(g *group, match func(*slot) bool) time.Time {
	opened := time.Now().Add(time.Hour)
	for _, s := range g.slots {
		if p.lives(s) && match(s) && s.opened.Before(opened) {
			opened = s.opened
		}
	}
	return opened
}

// lastSeen returns until when s is known not to have been terminated. The end of a leased backend goes unseen while its client reads nothing.
func (s *slot) lastSeen(now time.Time) time.Time {
	if s.state == idle || s.conn.Expired() {
		return now
	}
	return slices.MaxFunc([]time.Time{s.since, s.seen}, time.Time.Compare)
}

// noteEnd takes a backend that goes. Unless the server has lately terminated one, the others vouch in its place.
func (p *Pool) noteEnd(s *slot, terminated bool) {
	if s.ended || p.closed {
		return
	}
	g, now, lived := s.group, time.Now(), p.lives(s)
	if s.ended = true; terminated {
		p.dropUnlisted(s, now)
		g.doubt(now)
		if g.lost = now; p.needsVetting(g) {
			g.heldSince = now
			p.vetSoon(g)
		}
	} else if next := p.oldest(g, anySlot); lived && s.opened.Before(next) && now.Sub(g.lost) > longestPurge {
		g.standing.HandOver(s.opened, next, s.lastSeen(now))
	}
	p.evictFallen(g)
}

// dropUnlisted takes a terminated backend. If that was a purge, it has missed the logins that were under way, though they
// may have had the old password. So unless an older backend shows that it was none, the younger ones serve no further lease.
func (p *Pool) dropUnlisted(ended *slot, now time.Time) {
	g := ended.group
	listed := slices.MaxFunc([]time.Time{ended.dialled, now.Add(-longestPurge)}, time.Time.Compare)
	if !g.checked || g.key.own || p.oldest(g, anySlot).Before(listed) {
		return
	}
	for _, s := range g.slots {
		s.spent, s.ended = true, true
	}
	p.closeIdle(func(s *slot) bool { return s.group == g && s != ended })
}

func (p *Pool) evictFallen(g *group) {
	if oldest := p.oldest(g, anySlot); g.standing.AnyFallen(oldest) {
		leaving := g.leaving
		if p.evict(g, func(m *member) bool { return g.standing.Fallen(m.Client, oldest) }); g.leaving > leaving {
			p.note(slog.LevelWarn, "ending clients whose password or read-only default has changed, since no backend from before that is left",
				"database", g.key.database, "user", g.key.user, "clients", g.leaving-leaving)
		}
	}
}

// tend is the sweep's part. A backend vouches for those that it has outlived by longer than a purge takes.
func (p *Pool) tend(g *group, now time.Time) {
	g.standing.Forget(now.Add(-longestPurge))
	if !g.vetting && p.recheckDue(g, now) && g.has(p.lives) { // a dial asks by itself
		p.vetSoon(g)
	}
	if !g.standing.AtRisk() {
		return
	}
	oldest := p.oldest(g, anySlot)
	if i := slices.IndexFunc(g.slots, func(s *slot) bool { return s.opened.Equal(oldest) }); i >= 0 {
		g.standing.HandOver(oldest, now, g.slots[i].lastSeen(now).Add(-longestPurge))
	}
	if !g.vetting && now.Sub(g.vetted) > rollInterval && g.standing.AnyFallen(p.oldest(g, isIdle)) {
		p.vetSoon(g)
	}
}

// needsVetting reports whether g's idle backends, whose end the pool would see, do not vouch for all who may need it.
func (p *Pool) needsVetting(g *group) bool {
	oldest := p.oldest(g, isIdle)
	return g.standing.AnyFallen(oldest) || !g.checked && p.judge != nil && g.standing.AnyUnvouched(oldest)
}

// vetSoon has vet run after this call.
func (p *Pool) vetSoon(g *group) {
	if g.unvetted = true; g.vetting || p.closed {
		return
	}
	g.vetting = true
	p.workers.Go(func() {
		p.mu.Lock()
		defer p.unlock()
		for g.unvetted {
			g.unvetted = false
			p.unlock()
			_ = p.vet(g) // the next backend to serve asks again
			p.mu.Lock()
		}
		g.vetting, g.vetted = false, time.Now()
		p.dispatch()
	})
}

// vet evicts those of g's clients who must go, and asks the server whatever that takes. No backend may first serve
// clients without it. It fails if some client's secret is neither vouched for nor known to be valid.
func (p *Pool) vet(g *group) (err error) {
	p.mu.Lock()
	defer p.unlock()
	p.closeIdle(func(s *slot) bool { return s.group == g && !s.conn.Alive() })
	if p.noteGap(g, nil); p.recheckDue(g, time.Now()) {
		p.unlock()
		p.recheck(g)
		p.mu.Lock()
	}
	if !g.checked && p.needsVetting(g) {
		p.unlock()
		_, err = p.askJudge(p.ctx, g)
		p.mu.Lock()
	}
	if p.evictFallen(g); g.standing.AnyFallen(p.oldest(g, isIdle)) {
		p.unlock()
		p.callRoll(g)
		p.mu.Lock()
	}
	if err != nil && g.standing.AnyUnvouched(p.oldest(g, anySlot)) {
		return err
	}
	return nil
}

func (p *Pool) askJudge(ctx context.Context, g *group) (valid func(backend.Secret) bool, err error) {
	p.mu.Lock()
	judge, asked := p.judge, time.Now()
	p.unlock()
	if judge == nil {
		return func(backend.Secret) bool { return true }, nil
	}
	if valid, err = judge(ctx, backend.Login{Database: g.key.database, User: g.key.user}); err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.unlock()
	if !g.checked && asked.After(g.judged) {
		g.judged = asked
		g.standing.Judge(valid, asked)
	}
	return valid, nil
}

// callRoll asks the server which of g's leased backends are left.
func (p *Pool) callRoll(g *group) {
	called, asked := map[*slot]*backend.Conn{}, time.Now()
	p.mu.Lock()
	for _, s := range g.slots {
		if s.state == leased && p.lives(s) {
			called[s] = s.conn
		}
	}
	p.unlock()
	if len(called) == 0 {
		return
	}
	rows, err := p.QueryOwn(p.ctx, "SELECT pid FROM pg_catalog.pg_stat_get_activity(NULL)")
	if err != nil { // the sweep asks again
		return
	}
	pids := slices.Concat(rows...)
	p.mu.Lock()
	maps.DeleteFunc(called, func(s *slot, _ *backend.Conn) bool {
		found := slices.Contains(pids, s.pid())
		if found {
			s.seen = asked
		}
		return found || s.state != leased
	})
	p.unlock()
	var readers sync.WaitGroup
	for s, conn := range called {
		readers.Go(func() { p.noteUnreadEnd(s, conn) })
	}
	readers.Wait()
}

// noteUnreadEnd takes a leased backend whose process is gone. It was terminated, unless it has given another reason.
func (p *Pool) noteUnreadEnd(s *slot, conn *backend.Conn) {
	select {
	case <-conn.ReadToEnd():
	case <-time.After(lastWords):
	}
	p.mu.Lock()
	defer p.unlock()
	p.noteEnd(s, !conn.Expired())
}

// learnLogin takes what a new backend shows of its login's secret and read-only default.
func (p *Pool) learnLogin(d *dial) {
	s, g := d.slot, d.slot.group
	if !s.kind.ServesClients() { // or vet has done that
		p.noteGap(g, s)
	}
	if g.checked = s.conn.Method != backend.Trust; g.checked {
		if d.request.fresh && d.request.queue.defaults == nil {
			if g.secret != d.login.Secret && !g.limited() {
				g.refusal = nil
			}
			g.secret = d.login.Secret
			p.announce(g)
		}
		g.standing.Accept(d.login.Secret, s.opened)
		g.standing.Require(g.secret)
	} else {
		g.standing.Accept(backend.Secret{}, s.opened)
	}
	g.standing.NoteDefault(s.conn.Defaults.ReadOnly(), s.opened)
	p.evictFallen(g)
}

// guards reports whether closing s would cost clients with an older secret their sessions.
func (s *slot) guards() bool {
	return !s.group.has(func(other *slot) bool { return other != s && other.works() }) && s.group.standing.AtRisk()
}

// witnesses reports whether s is kept for such clients. No statement runs on it, so none can have it closed.
func (s *slot) witnesses() bool {
	fit := func(s *slot) bool {
		return s.kind == backend.Internal && s.state == idle && s.startup == backend.Startup{}
	}
	return fit(s) && !s.group.has(func(other *slot) bool { return fit(other) && other.opened.Before(s.opened) }) && s.group.standing.AtRisk()
}
