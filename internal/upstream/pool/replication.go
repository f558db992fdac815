package pool

import (
	"context"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// OpenReplication opens a replication connection, which the pool does not keep, but closes once it meets another primary.
// Call end when it is closed.
// The error is a *backend.Refusal if the server said no, and else a *wire.Error.
func (p *Pool) OpenReplication(ctx context.Context, login backend.Login, kind backend.Replication, startup map[string]string,
) (conn *backend.Conn, end func(), err error) {
	var generation uint64
	if err = p.holdPlace(ctx); err == nil {
		generation = p.upstream.Generation()
		conn, err = p.upstream.DialReplication(ctx, login, kind, startup)
		if err != nil && !isRefusal(err) {
			p.log.Warn("cannot open a replication connection", "error", err)
			err = unavailable()
		}
	}
	if err != nil {
		p.countSenders(-1)
		return nil, nil, err
	}
	conn.Generation = generation
	ctx, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { p.closeWhenReplaced(ctx, conn, generation) })
	return conn, func() {
		stop()
		watcher.Wait()
		p.countSenders(-1)
	}, nil
}

// closeWhenReplaced keeps a consumer from waiting for ever on a demoted server, which keeps its sockets open.
func (p *Pool) closeWhenReplaced(ctx context.Context, conn *backend.Conn, generation uint64) {
	for tick := time.Tick(primary.CheckInterval); p.upstream.Generation() == generation; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
	conn.Close()
}

func (p *Pool) countSenders(change int) {
	p.mu.Lock()
	defer p.unlock()
	p.senders += change
	p.resize()
}

// holdPlace takes a place out of a given max-backends, and waits until a backend has made way.
// The server has places of its own for WAL senders, so a budget that is sized from it is not touched.
func (p *Pool) holdPlace(ctx context.Context) error {
	p.countSenders(1)
	for began := time.Now(); ctx.Err() == nil; time.Sleep(sweepInterval) {
		p.mu.Lock()
		limit, senders, slots, patience := p.config.MaxBackends, p.senders, len(p.slots), p.patience(Lookup)
		allowed := senders <= max(limit, p.configured)/4
		p.unlock()
		if limit == 0 || allowed && senders+slots <= limit {
			return nil
		} else if !allowed || time.Since(began) > patience {
			break
		}
	}
	e := wire.Errorf(codeTooMany, "the proxy has no room for another replication connection")
	e.Hint = "They count towards max-backends, and may take a quarter of it. Raise it, or connect to the database directly."
	return e
}
