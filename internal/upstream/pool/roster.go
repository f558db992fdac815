package pool

import (
	"context"
	"os"
	"slices"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A backend whose client has raised client_connection_check_interval does not notice that its process has ended.
// A pause finds it in that process's roster.

// keepRoster returns when the pool is closed.
func (p *Pool) keepRoster() {
	tidied := false
	p.upstream.KeepRoster(p.ctx, p.enlisted, func() (keys []backend.Key) {
		if !tidied {
			tidied = true
			go p.withStrays(p.ctx, func(*backend.Conn, backend.Key) {})
		}
		p.mu.Lock()
		defer p.unlock()
		for _, s := range p.ledger.Slots() {
			if s.Conn() != nil && s.Kind() != backend.Own {
				keys = append(keys, s.Conn().Key())
			}
		}
		return keys
	})
}

// enlist says that a backend has been opened.
func (p *Pool) enlist() {
	select {
	case p.enlisted <- struct{}{}:
	default:
	}
}

// withStrays calls do for each backend that has outlived its process, and removes the rosters that have none.
func (p *Pool) withStrays(ctx context.Context, do func(own *backend.Conn, stray backend.Key)) {
	rosters := p.upstream.DeadRosters()
	if len(rosters) == 0 {
		return
	}
	_ = p.WithOwn(ctx, func(ctx context.Context, own *backend.Conn) error { // a server that cannot be asked holds up no pause
		rows, err := own.Query(ctx, "SELECT pid FROM pg_catalog.pg_stat_get_activity(NULL)")
		if err != nil {
			return err
		}
		pids := slices.Concat(rows...)
		for path, keys := range rosters {
			keys = slices.DeleteFunc(keys, func(k backend.Key) bool { return !slices.Contains(pids, strconv.Itoa(int(k.PID))) })
			for _, key := range keys {
				do(own, key)
			}
			if len(keys) == 0 {
				_ = os.Remove(path) // another process may have been first
			}
		}
		return nil
	})
}

// cancelStrays is a pause's part. A cancelled commit may go on, so it then waits as for any orphan.
func (p *Pool) cancelStrays(ctx context.Context) (err error) {
	found := false
	p.withStrays(ctx, func(own *backend.Conn, stray backend.Key) {
		if found = true; err == nil {
			err = own.CancelOther(ctx, stray)
		}
	})
	if !found || err != nil {
		return err
	}
	p.SuspectOrphans()
	return p.outlastOrphans(ctx)
}
