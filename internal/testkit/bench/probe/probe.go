// Package probe measures what a load costs: the CPU of the database and of the
// proxies, how rows were batched, and what the database's backends waited for.
package probe

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Probe says where to look.
type Probe struct {
	URL        string   // the database
	Postmaster int      // its process ID if it runs on this machine, or 0
	Metrics    []string // each proxy's HTTP address
	// Enough, if set, is asked after each sample whether to end the window early.
	Enough func() bool
}

// Usage is what happened between two times.
type Usage struct {
	Window      time.Duration
	DatabaseCPU time.Duration // zero if the database is elsewhere
	OwnCPU      time.Duration
	Stolen      time.Duration // from this machine by its host
	WAL         int64         // bytes; zero if the database did not answer at both ends
	Proxies     Counters      // of the proxies that answered at both ends
	Silent      int           // proxies that did not
	Memory      []float64     // the proxies' resident bytes at the end of each interval
	Intervals   []Usage       // each by itself
	Activity
}

// sampleInterval keeps the cost of sampling near 1% of one core.
const sampleInterval = 50 * time.Millisecond

// Watch measures a window of time, which should not have begun. It reads the
// proxies' memory after each interval, and at the end.
func (p *Probe) Watch(ctx context.Context, from time.Time, window, interval time.Duration) (*Usage, error) {
	u := &Usage{Window: window, Activity: Activity{Waits: map[string]int{}}}
	if interval <= 0 || interval > window {
		interval = window
	}
	pool, err := pgxpool.New(ctx, p.URL) // connects again if the database restarts
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	if err := pool.Ping(ctx); err != nil {
		return nil, err
	}
	if err := load.Sleep(ctx, time.Until(from)); err != nil {
		return nil, err
	}
	wal := walPosition(ctx, pool)
	first, own, database := p.scrape(ctx), OwnCPU(), TreeCPU(p.Postmaster) // the last reads all of /proc, which can be slow
	last, stolen := first, stolenCPU()
	for passed := time.Duration(0); passed < u.Window; {
		before, part := *u, Usage{Window: min(interval, window-passed), Activity: Activity{Waits: map[string]int{}}}
		if err := part.sampleUntil(ctx, pool, from.Add(passed+part.Window), p.hasEnough); err != nil {
			return nil, err
		}
		if p.hasEnough() {
			part.Window = min(part.Window, (time.Since(from)-passed).Truncate(time.Millisecond)+time.Millisecond)
			u.Window = passed + part.Window
		}
		passed += part.Window
		u.add(part.Activity)
		u.DatabaseCPU, u.OwnCPU = TreeCPU(p.Postmaster)-database, OwnCPU()-own
		if now := walPosition(ctx, pool); wal > 0 && now > 0 {
			u.WAL = now - wal
		}
		u.Stolen = stolenCPU() - stolen
		part.Stolen = u.Stolen - before.Stolen
		var memory float64
		now := p.scrape(ctx)
		u.Proxies, memory, u.Silent = growth(first, now)
		part.Proxies, _, _ = growth(last, now)
		part.DatabaseCPU, part.WAL, last = u.DatabaseCPU-before.DatabaseCPU, u.WAL-before.WAL, now
		u.Memory, u.Intervals = append(u.Memory, memory), append(u.Intervals, part)
	}
	return u, nil
}

func (p *Probe) hasEnough() bool { return p.Enough != nil && p.Enough() }

// walPosition returns the bytes of WAL that the database has made, or 0 if it does not answer.
func walPosition(ctx context.Context, pool *pgxpool.Pool) (bytes int64) {
	_ = pool.QueryRow(ctx, "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint").Scan(&bytes)
	return bytes
}

// Memory returns the resident bytes of all proxies together.
func (p *Probe) Memory(ctx context.Context) float64 {
	now := p.scrape(ctx)
	_, memory, _ := growth(now, now)
	return memory
}

// Logins returns how many sessions the database has begun. A session may be
// counted up to a second late.
func (p *Probe) Logins(ctx context.Context) (n int64, err error) {
	err = workload.WithConn(ctx, p.URL, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT sum(sessions)::bigint FROM pg_stat_database").Scan(&n)
	})
	return n, err
}
