package pool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// lastBackoff is the pause after a refused login or a full server.
const lastBackoff = primary.LastBackoff

// monitored is the pool as a primary.Node.
type monitored struct{ *Pool }

// OwnLoginWrites asks once in each pause, since no client of this process may have logged in to that database.
func (p monitored) OwnLoginWrites() bool {
	p.mu.Lock()
	asked, own := p.triggerAsked.After(p.pausedAt), p.Own()
	p.triggerAsked = time.Now()
	if p.unlock(); !asked {
		_, _ = p.stamps.Read(p.ctx, own.Database, own.User) // after an error, an earlier stamp counts
	}
	return p.stamps.Triggered(own.Database)
}

func (p monitored) WithOwn(ctx context.Context, fresh bool, check func(*backend.Conn) error) error {
	lease, err := p.acquireOwn(ctx, fresh)
	if err != nil {
		return p.unchecked(err)
	}
	insist := uncancelled(func(_ context.Context, conn *backend.Conn) error { return check(conn) })
	if err = insist(ctx, lease.Conn); err == nil {
		lease.Release()
		return nil
	}
	if errors.Is(err, backend.ErrReadOnly) {
		lease.Release()
	} else {
		lease.Discard()
	}
	p.mu.Lock()
	defer p.unlock()
	if lease.Conn.Generation == p.generation {
		if errors.Is(err, context.DeadlineExceeded) {
			p.outage.Stalled = true
		} else if errors.Is(err, backend.ErrNotPrimary) {
			p.noteFence(err)
		}
		p.extendOutage(err, time.Now())
	}
	return err
}

func (p monitored) Moved() {
	p.mu.Lock()
	defer p.unlock()
	p.outage.Hasten()
	p.closeSlots(func(s *slot) bool {
		left := s.conn.Generation != p.upstream.Generation()
		if left { // a goodbye would only keep its place
			s.conn.Close()
		}
		return left
	})
	p.closeEntered(func(one process) bool { return one.conn.Generation != p.upstream.Generation() })
}

// Checked takes a census if one is due. Other nodes know this one by its Own backend's name, so a new one gets that at once.
func (p monitored) Checked(conn *backend.Conn, loaded string, due time.Time) (time.Time, error) {
	p.notePassed(conn)
	if err := p.watchOrphans(conn); err != nil {
		return due, err
	}
	if err := p.vacate(conn); err != nil {
		return due, err
	}
	if p.dropReplaced(conn) {
		return due, nil
	}
	if p.reloads.NoteText(loaded); time.Until(due) > 0 && isNodeName(conn.Param(settings.ApplicationName)) {
		return due, nil
	}
	next, err := p.takeCensus(conn)
	return time.Now().Add(next), err
}

// Vacate opens no backend, which would wait too.
func (p monitored) Vacate(ctx context.Context) {
	p.mu.Lock()
	free := p.outage.Cause == nil && p.count(func(s *slot) bool { return s.kind == backend.Own && s.state == idle }) > 0
	p.unlock()
	if free {
		ctx, cancel := context.WithTimeout(ctx, stuckAfter) // another may take it first
		defer cancel()
		_ = p.WithOwn(ctx, false, p.vacate) // no answer starts an outage
	}
}

func (p *Pool) vacate(conn *backend.Conn) error {
	vacates, err := p.upstream.Vacates(p.ctx, conn, p.Paused())
	if vacates && err == nil {
		p.closeOwn(anySlot)
	}
	return err
}

// dropReplaced closes the node's own backends whose role has been made anew, and reports whether conn is one.
func (p *Pool) dropReplaced(conn *backend.Conn) (dropped bool) {
	roles := map[string]bool{}
	p.mu.Lock()
	for _, s := range p.slots {
		if s.kind == backend.Own && s.conn != nil && p.current(s) {
			roles[s.conn.Role()] = true
		}
	}
	p.unlock()
	for role := range roles {
		if p.upstream.Replaced(p.ctx, conn, role) {
			p.closeOwn(func(s *slot) bool { return s.conn != nil && s.conn.Role() == role })
			dropped = dropped || role == conn.Role()
		}
	}
	return dropped
}

func (p *Pool) closeOwn(chosen func(*slot) bool) {
	p.mu.Lock()
	defer p.unlock()
	for _, s := range p.slots {
		s.spent = s.spent || s.kind == backend.Own && chosen(s)
	}
	p.closeIdle(func(s *slot) bool { return s.kind == backend.Own && s.spent })
}

// unchecked judges a check that got no backend. A node whose backends are all busy is still serving.
func (p *Pool) unchecked(err error) error {
	p.mu.Lock()
	defer p.unlock()
	if wire.HasCode(err, codeTooMany) && len(p.slots) > 0 {
		return nil
	}
	return fmt.Errorf("log in as the upstream URL's user: %w", err)
}

// noteFence keeps new transactions from a demoted server, which keeps its sockets open. It goes before extendOutage.
// On a read-only one the node's own backends stay, since no new login may be able to see the fence lifted.
func (p *Pool) noteFence(cause error) {
	if p.upstream.Config().Standby && !p.outage.Fenced { // it has been promoted, and no other may serve its clients
		for _, g := range p.groups {
			p.evict(g, func(m *member) bool { return m.defaults != nil })
		}
	}
	p.outage.Fenced, p.passedSinceFence = true, false
	for _, s := range p.slots {
		s.spent = s.spent || s.kind != backend.Own || s.state == dialing || !errors.Is(cause, backend.ErrReadOnly)
	}
	p.closeIdle(func(s *slot) bool { return s.spent })
}

// notePassed lifts a fence at the second check that passes, since the first may have begun before it.
func (p *Pool) notePassed(conn *backend.Conn) {
	p.mu.Lock()
	defer p.unlock()
	if p.outage.Fenced && p.outage.Cause == nil && !conn.Blind() {
		p.outage.Fenced, p.passedSinceFence = !p.passedSinceFence, true
		p.dispatch()
	}
}

// extendOutage puts off the next dial. Statements wait for it; logins fail now.
func (p *Pool) extendOutage(cause error, now time.Time) {
	if p.closed {
		return
	}
	if p.outage.Cause == nil {
		p.dropAbandoned()
	}
	if p.outage.Extend(cause, p.nodes(), now) {
		message := "cannot reach a writable database"
		if p.upstream.Config().Standby {
			message = "cannot reach a standby"
		}
		p.note(slog.LevelError, message, "error", cause)
	}
	p.refuseQueued(func(q *queue) error {
		if q.class != Lookup {
			return nil
		}
		return unavailable()
	})
}

func (p *Pool) endOutage() {
	if p.outage.Cause != nil {
		p.note(slog.LevelInfo, "the database answers again")
		for _, g := range p.groups {
			g.unanswered = backoff{}
		}
	}
	p.outage = primary.Outage{}
	if p.evictMisled(); !p.paused {
		p.stillSince.Store(0)
	}
}
