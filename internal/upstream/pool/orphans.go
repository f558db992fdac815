package pool

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// The backends of a process that has ended work on until they look at their sockets. One whose commit waits for the disk or a
// standby does not. Nothing tells them from other clients', so a pause waits for every transaction that may be one of theirs.

// orphanLife is how long the others take to notice, by client_connection_check_interval.
const orphanLife = 1500 * time.Millisecond

// transactionsSQL lists the other sessions with their transactions, whether each is idle, and whether it may be waiting in its commit.
// A procedure has no transaction between two. The login may not see what other roles wait for; $1 says whether those count,
// and $2 whether they do so with no standby.
const transactionsSQL = `SELECT a.pid, l.virtualxid, a.state = 'idle',
	a.backend_xid IS NOT NULL AND (a.state IS NULL AND $1::pg_catalog.bool AND ($2::pg_catalog.bool OR ` + backend.StandbySQL + `)
		OR a.wait_event ~* '^(SyncRep|WAL|CommitDelay)')
FROM pg_catalog.pg_stat_get_activity(NULL) a LEFT JOIN pg_catalog.pg_lock_status() l ON a.pid = l.pid AND l.virtualxid = l.virtualtransaction
WHERE a.usesysid IS NOT NULL AND a.pid <> pg_catalog.pg_backend_pid()`

// orphans are the sessions that may have outlived their process.
type orphans struct {
	since time.Time
	life  time.Duration     // how long they may take to notice
	open  map[string]string // their virtual transaction IDs, by process ID; nil until the server has listed them
	stuck bool              // all of those may be waiting in their commits

	released atomic.Bool // a later commit has since become durable
}

// SuspectOrphans says that a process of the node has ended. A new pool assumes that by itself, as the node may have been restarted.
func (p *Pool) SuspectOrphans() {
	p.mu.Lock()
	defer p.unlock()
	p.orphans = &orphans{since: time.Now(), life: orphanLife}
	p.monitor.Hurry()
}

// watchOrphans is the health check's part.
func (p *Pool) watchOrphans(conn *backend.Conn) error {
	p.mu.Lock()
	o, asked, room := p.orphans, time.Now(), p.full.refusal == nil // for the backend that would try the disk
	p.unlock()
	if o == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(p.ctx, p.upstream.Config().ConnectTimeout)
	defer cancel()
	rows, err := conn.Query(ctx, transactionsSQL, strconv.FormatBool(!o.released.Load()), strconv.FormatBool(room))
	young := asked.Sub(o.since) < o.life
	if withheld := backend.Withheld(err); err != nil && !withheld {
		return err
	} else if withheld && young {
		return nil
	}
	p.mu.Lock()
	defer p.unlock()
	open := map[string]string{}
	for _, row := range rows {
		pid, transaction, idle, waits := row[0], row[1], row[2] == "t", row[3] == "t"
		earlier, suspected := o.open[pid]
		if (suspected || o.open == nil && !idle) && (young || waits && (!o.stuck || transaction == earlier)) {
			open[pid] = transaction
		}
	}
	if o.open, o.stuck = open, !young; len(open) == 0 && p.orphans == o {
		p.orphans = nil
	}
	return nil
}

// orphansMayCommit needs p.mu. A server that cannot be asked gets the time to notice.
func (p *Pool) orphansMayCommit() bool {
	return p.orphans != nil && (time.Since(p.orphans.since) < p.orphans.life || p.outage.Cause == nil && p.monitor.Health() == nil)
}

// outlastOrphans is a pause's part.
func (p *Pool) outlastOrphans(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var asked *orphans
	return p.await(ctx, func() bool {
		if o := p.orphans; o != nil && o.stuck && o != asked {
			asked = o
			go func() { o.released.CompareAndSwap(false, p.commitsFinish(ctx)); p.monitor.Hurry() }()
		}
		return !p.orphansMayCommit()
	}, p.stuckOrphans)
}

func (p *Pool) commitsFinish(ctx context.Context) bool {
	lease, err := p.Acquire(ctx, Request{Class: Barrier, Login: p.Own()})
	if err != nil {
		return false
	}
	defer lease.Release()
	if err = backend.Barrier(func(sql string) error { _, err := lease.Conn.Script(ctx, sql); return err }); err != nil && ctx.Err() != nil {
		p.stopAbandoned(lease.Conn)
	}
	return err == nil
}

// stuckOrphans returns an error if some are left that will not notice.
func (p *Pool) stuckOrphans() error {
	p.mu.Lock()
	defer p.unlock()
	if o := p.orphans; !p.orphansMayCommit() || !o.stuck || o.released.Load() || time.Since(o.since) < 2*o.life {
		return nil
	}
	e := wire.Errorf("55000", "commits from before a process of this node ended may be waiting for a standby or the disk; the node stays paused until RESUME")
	e.Hint = "Bring the standby back, or end these server processes, and PAUSE again: " + strings.Join(slices.Sorted(maps.Keys(p.orphans.open)), ", ")
	return e
}
