package pool

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// missedFor is how long an open backend's process must be gone before its link counts as half open.
// On a sound link the server's own last words arrive sooner.
const missedFor = 2 * time.Second

// Node returns this process as one of all that use the server.
func (p *Pool) Node() *share.Node { return p.node }

// Introduce has the census show a node's number, and the address at which it listens, if any.
func (p *Pool) Introduce(self share.Self, listen netip.AddrPort) {
	p.node.Introduce(self, listen)
	p.monitor.Hurry()
}

// takeCensus shows this node's figures, reads the others', and returns when to do so again.
func (p *Pool) takeCensus(own *backend.Conn) (next time.Duration, err error) {
	ctx, cancel := context.WithTimeout(p.ctx, p.connectTimeout())
	defer cancel()
	for range 3 { // a new ID or claim is shown at once, and the claim is then granted
		asked, pids := p.processes(own)
		count, err := p.node.TakeCensus(ctx, own, pids)
		if errors.Is(err, share.ErrUncounted) {
			p.doWithoutCensus()
			return time.Minute, nil
		} else if err != nil {
			return 0, err
		}
		p.closeOwn(func(s *ledger.Slot) bool {
			return s.State() == ledger.Idle && p.node.Overclaims(s.Conn().Param(settings.ApplicationName))
		})
		if lingers := p.applyCensus(asked, count.Alive); lingers && count.Next > 0 {
			return share.HurriedCensus, nil
		} else if count.Next > 0 {
			return count.Next, nil
		}
	}
	return share.HurriedCensus, nil
}

// processes returns the slots that have one, and their IDs. own is about to show the node's name.
func (p *Pool) processes(own *backend.Conn) (slots []*ledger.Slot, pids []uint32) {
	p.mu.Lock()
	defer p.unlock()
	p.node.NoteLack(p.ledger.Lacks(time.Now()))
	for _, s := range p.ledger.Slots() {
		if s.Named = s.Named || s.Conn() == own; s.Conn() != nil && p.ledger.Current(s) {
			slots, pids = append(slots, s), append(pids, s.Conn().PID)
		}
	}
	return slots, pids
}

// applyCensus acts on the slots whose process has ended, and reports whether any lingers on.
func (p *Pool) applyCensus(asked []*ledger.Slot, alive []uint32) (lingers bool) {
	p.mu.Lock()
	defer p.unlock()
	defer p.resize()
	for _, s := range asked {
		switch conn := s.Conn(); {
		case s.Absent() || slices.Contains(alive, conn.PID):
		case s.State() == ledger.Lingering:
			p.step(ledger.Gone{Slot: s})
		case s.State() == ledger.Idle:
			p.step(ledger.Spend{Slot: s})
		case s.Missed.IsZero():
			s.Missed = time.Now()
		case s.Out() && time.Since(s.Missed) > missedFor:
			p.workers.Go(func() {
				p.noteUnreadEnd(s, conn)
				conn.Close()
			})
		}
	}
	return p.ledger.Has(isLingering)
}

func isLingering(s *ledger.Slot) bool { return s.State() == ledger.Lingering }

// doWithoutCensus lets a node work whose own role may not see the server's processes.
func (p *Pool) doWithoutCensus() {
	p.mu.Lock()
	defer p.unlock()
	p.closeSlots(isLingering)
	p.resize()
}
