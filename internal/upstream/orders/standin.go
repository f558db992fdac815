package orders

import (
	"context"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// A node goes on serving while the server refuses its own login, or is full. It then reads the order on a backend of some client's
// login, which any role may. That backend has this name until the node has paused, so that the order waits for it.
const standInPrefix = "pgcarpool standing in "

// fleet ends that name, since the nodes of another role have their own orders.
func (f *Follower) fleet() string {
	return fmt.Sprintf(" %08x", crc32.ChecksumIEEE([]byte(f.hosts.Own().User)))
}

// A process that the server does not show begins transactions only for a lease after each reading. That ends before an order can return.
const (
	standInInterval = primary.CheckInterval / 2
	leaseInterval   = 100 * time.Millisecond
	lease           = primary.CheckInterval - leaseInterval
)

func every(ctx context.Context, interval time.Duration, do func(context.Context)) {
	for tick := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			do(ctx)
		}
	}
}

func (f *Follower) checkLease() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pool.HoldUnlessHeard(time.Since(f.heardAt) < lease || f.standsIn)
}

func (f *Follower) setStandsIn(is bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.standsIn = is
}

func (f *Follower) seekStandIn(ctx context.Context) {
	if f.pool.Deaf() {
		f.pool.StandIn(ctx, func(c *backend.Conn, spare func() bool) { f.standIn(ctx, c, spare) })
	}
}

// standIn keeps c for as long as it is needed, if the clients can spare it.
func (f *Follower) standIn(ctx context.Context, c *backend.Conn, spare func() bool) {
	ask := func(do func(context.Context) error) bool {
		ctx, cancel := context.WithTimeout(ctx, f.hosts.Config().ConnectTimeout)
		defer cancel()
		return do(ctx) == nil
	}
	hear := func(ctx context.Context) error {
		asked := time.Now()
		rows, err := c.Query(ctx, readSQL, f.hosts.Own().User)
		if err == nil {
			f.hear(latestIn(rows), c, asked)
		}
		return err
	}
	needed := func() bool { return f.pool.Deaf() && !f.hasPaused() && spare() }
	if !needed() && (!ask(hear) || !needed()) {
		return
	}
	name := func(ctx context.Context) error {
		_, err := c.Query(ctx, nameSQL, standInPrefix+f.pool.Node().Instance()+f.fleet())
		return err
	}
	unname := func(ctx context.Context) error {
		_, err := c.Script(ctx, "RESET application_name")
		return err
	}
	for named := ask(name); named && ask(hear) && needed(); {
		f.setStandsIn(true)
		time.Sleep(standInInterval)
	}
	if f.setStandsIn(false); !ask(unname) {
		c.Close()
	}
}

func (f *Follower) hasPaused() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.obeyed.pauses && f.obeyed == f.latest && f.pool.Paused()
}
