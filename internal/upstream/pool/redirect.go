package pool

import (
	"errors"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

var errUnlisted = errors.New("upstream no longer lists the primary's host")

// VetHosts returns an error if a change of upstream would take a working primary from running statements.
func (p *Pool) VetHosts(change backend.Change) error {
	if change.DropsPrimary() && !p.Paused() && !p.Down() {
		return fmt.Errorf("upstream: the node is using %s; keep that host listed, or PAUSE first", p.upstream.Primary())
	}
	return nil
}

// ChangeHosts applies a change of upstream. No transaction begins afterwards on a host that it drops.
func (p *Pool) ChangeHosts(change backend.Change) {
	p.mu.Lock()
	defer p.unlock()
	drops := change.DropsPrimary()
	if change.Apply(); drops {
		p.redirected = p.paused
		p.noteFence()
		p.extendOutage(errUnlisted, time.Now())
	}
}
