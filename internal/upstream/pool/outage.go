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
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// monitored is the pool as a primary.Node.
type monitored struct{ *Pool }

func (p monitored) Nodes() int { return p.node.Nodes() }

// OwnLoginWrites asks once in each pause, since no client of this process may have logged in to that database.
func (p monitored) OwnLoginWrites() bool {
	p.mu.Lock()
	asked, own := p.triggerAsked.After(p.gate.LatestPause().Began), p.Own()
	p.triggerAsked = time.Now()
	if p.unlock(); !asked {
		_, _ = p.stamps.Read(p.ctx, own.Database, own.User) // after an error, an earlier stamp counts
	}
	return p.stamps.Triggered(own.Database)
}

func (p monitored) WithOwn(ctx context.Context, fresh bool, check func(*backend.Conn) error) error {
	began := time.Now()
	lease, err := p.acquireOwn(ctx, Request{New: fresh})
	if err != nil {
		return p.unchecked(err)
	}
	insist := uncancelled(func(_ context.Context, conn *backend.Conn) error { return check(conn) })
	if err = insist(ctx, lease.Conn); err == nil {
		lease.Release()
		return nil
	}
	if p.pulse.stoppedSince(began) {
		lease.Discard()
		return p.WithOwn(ctx, true, check)
	}
	if errors.Is(err, backend.ErrReadOnly) {
		lease.Release()
	} else {
		lease.Discard()
	}
	p.mu.Lock()
	defer p.unlock()
	if lease.Conn.Generation == p.ledger.Generation() {
		if errors.Is(err, context.DeadlineExceeded) {
			p.gate.Stall()
		} else if errors.Is(err, backend.ErrNotPrimary) {
			p.noteFence(err)
		}
		p.extendOutage(err)
	}
	return err
}

func (p monitored) Moved() {
	p.mu.Lock()
	defer p.unlock()
	p.gate.Hasten()
	p.closeSlots(func(s *ledger.Slot) bool {
		left := s.Conn().Generation != p.upstream.Generation()
		if left { // a goodbye would only keep its place
			s.Conn().Close()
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
	if p.reloads.NoteText(loaded); time.Until(due) > 0 && share.IsNodeName(conn.Param(settings.ApplicationName)) {
		return due, nil
	}
	next, err := p.takeCensus(conn)
	return time.Now().Add(next), err
}

const vacateWait = 250 * time.Millisecond

// Vacate opens no backend, which would wait too.
func (p monitored) Vacate(ctx context.Context) {
	p.mu.Lock()
	free := !p.gate.Down() && p.ledger.Has(func(s *ledger.Slot) bool { return s.Kind() == backend.Own && s.State() == ledger.Idle })
	p.unlock()
	if free {
		ctx, cancel := context.WithTimeout(ctx, vacateWait) // another may take it first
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
	for _, s := range p.ledger.Slots() {
		if s.Kind() == backend.Own && s.Conn() != nil && p.ledger.Current(s) {
			roles[s.Conn().Role()] = true
		}
	}
	p.unlock()
	for role := range roles {
		if p.upstream.Replaced(p.ctx, conn, role) {
			p.closeOwn(func(s *ledger.Slot) bool { return s.Conn() != nil && s.Conn().Role() == role })
			dropped = dropped || role == conn.Role()
		}
	}
	return dropped
}

func (p *Pool) closeOwn(chosen func(*ledger.Slot) bool) {
	p.mu.Lock()
	defer p.unlock()
	p.spend(func(s *ledger.Slot) bool { return s.Kind() == backend.Own && chosen(s) })
}

// unchecked judges a check that got no backend. A node whose backends are all busy is still serving.
func (p *Pool) unchecked(err error) error {
	p.mu.Lock()
	defer p.unlock()
	if wire.HasCode(err, ledger.CodeTooMany) && len(p.ledger.Slots()) > 0 {
		return nil
	}
	return fmt.Errorf("log in as the upstream URL's user: %w", err)
}

// noteFence keeps new transactions from a demoted server, which keeps its sockets open. It goes before extendOutage.
// On a read-only one the node's own backends stay, since no new login may be able to see the fence lifted.
func (p *Pool) noteFence(cause error) {
	if p.upstream.Config().Standby && !p.gate.Fenced() { // it has been promoted, and no other may serve its clients
		p.evict(func(m *login.Member) bool { return m.Defaults != nil })
	}
	p.gate.Fence()
	p.spend(func(s *ledger.Slot) bool {
		return s.Kind() != backend.Own || s.LogsIn() || !errors.Is(cause, backend.ErrReadOnly)
	})
}

func (p *Pool) notePassed(conn *backend.Conn) {
	p.mu.Lock()
	defer p.unlock()
	if p.gate.Fenced() && !conn.Blind() {
		p.gate.Pass()
		p.dispatch()
	}
}

// extendOutage puts off the next dial. Statements wait for it; logins fail now.
func (p *Pool) extendOutage(cause error) {
	if p.gate.Closed() {
		return
	}
	if !p.gate.Down() {
		p.dropAbandoned()
	}
	if p.gate.Fail(cause, p.node.Nodes(), time.Now()) {
		message := "cannot reach a writable database"
		if p.upstream.Config().Standby {
			message = "cannot reach a standby"
		}
		p.note(slog.LevelError, message, "error", cause)
	}
	p.step(ledger.Unreachable{})
}

// endOutage takes the server's answer to a login, and what tells the gate of that.
func (p *Pool) endOutage(tell func()) {
	if p.gate.Down() {
		p.note(slog.LevelInfo, "the database answers again")
		p.step(ledger.Reachable{})
	}
	tell()
	if p.evictMisled(); !p.gate.Paused() {
		p.stillSince.Store(0)
	}
}
