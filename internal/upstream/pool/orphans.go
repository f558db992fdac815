package pool

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// The backends of a process that has ended work on until they look at their sockets. One whose commit waits for a standby never
// does. Nothing tells them from other clients', so a pause waits for every transaction that may be one of theirs.

// orphanLife is how long the others take to notice, by client_connection_check_interval.
const orphanLife = 1500 * time.Millisecond

// transactionsSQL lists other sessions' transactions with their processes, and whether each may be waiting for a standby.
// The login may not see what other roles wait for.
const transactionsSQL = `SELECT l.virtualxid, l.pid, a.backend_xid IS NOT NULL AND ` + backend.StandbySQL + `
	AND (a.state IS NULL OR pg_catalog.texteq(a.wait_event, 'SyncRep'))
FROM pg_catalog.pg_lock_status() l JOIN pg_catalog.pg_stat_get_activity(NULL) a ON pg_catalog.int4eq(a.pid, l.pid)
WHERE pg_catalog.texteq(l.virtualxid, l.virtualtransaction) AND a.usesysid IS NOT NULL AND pg_catalog.int4ne(l.pid, pg_catalog.pg_backend_pid())`

// orphans are the transactions that may have outlived their process.
type orphans struct {
	since time.Time
	open  map[string]string // their process IDs, by virtual ID; nil until the server has listed them
	stuck bool              // all of those may be waiting for a standby
}

// SuspectOrphans says that a process of the node has ended. A new pool assumes that by itself, as the node may have been restarted.
func (p *Pool) SuspectOrphans() {
	p.mu.Lock()
	defer p.unlock()
	p.orphans = &orphans{since: time.Now()}
	p.monitor.Hurry()
}

// watchOrphans is the health check's part.
func (p *Pool) watchOrphans(conn *backend.Conn) error {
	p.mu.Lock()
	o, asked := p.orphans, time.Now()
	p.unlock()
	if o == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(p.ctx, p.upstream.Config().ConnectTimeout)
	defer cancel()
	rows, err := conn.Query(ctx, transactionsSQL)
	young := asked.Sub(o.since) < orphanLife
	if _, withheld := wire.Refusal(err); err != nil && !withheld {
		return err
	} else if withheld && young {
		return nil
	}
	p.mu.Lock()
	defer p.unlock()
	open := map[string]string{}
	for _, row := range rows {
		if (o.open == nil || o.open[row[0]] != "") && (young || row[2] == "t") {
			open[row[0]] = row[1]
		}
	}
	if o.open, o.stuck = open, !young; len(open) == 0 && p.orphans == o {
		p.orphans = nil
	}
	return nil
}

// orphansMayCommit needs p.mu. A server that cannot be asked gets the time to notice.
func (p *Pool) orphansMayCommit() bool {
	return p.orphans != nil && (time.Since(p.orphans.since) < orphanLife || p.outage.Cause == nil && p.monitor.Health() == nil)
}

// stuckOrphans returns an error if some are left that will not notice.
func (p *Pool) stuckOrphans() error {
	p.mu.Lock()
	defer p.unlock()
	if o := p.orphans; !p.orphansMayCommit() || !o.stuck {
		return nil
	}
	e := wire.Errorf("55000", "commits from before a process of this node ended may be waiting for a standby; the node stays paused until RESUME")
	e.Hint = "Bring the standby back, or end these server processes, and PAUSE again: " + strings.Join(slices.Sorted(maps.Values(p.orphans.open)), ", ")
	return e
}
