package pool

import (
	"errors"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
)

// Ready returns nil if a writable primary answered the last check and the last
// dial, or else the cause. It does no I/O, and does not look at a pause.
func (p *Pool) Ready() error {
	p.mu.Lock()
	defer p.unlock()
	switch {
	case p.gate.Closed():
		return gate.ErrClosed
	case p.gate.Down():
		return p.gate.Cause()
	}
	return p.monitor.Health()
}

// Down reports whether no primary answers at all. One that refuses the proxy's own login is not down.
func (p *Pool) Down() bool {
	p.mu.Lock()
	defer p.unlock()
	return p.gate.Down()
}

// Available is Ready, but also fails while no statement can get a backend.
func (p *Pool) Available() error {
	if err := p.Ready(); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.unlock()
	switch waited, starved := p.ledger.Starved(); {
	case starved:
		return fmt.Errorf("statements have waited for %s, and none has got a backend", waited.Round(time.Second))
	case p.ledger.ShutOut(time.Now()):
		return errors.New("the database has reached max_connections, and the node has no backend for statements")
	}
	return nil
}
