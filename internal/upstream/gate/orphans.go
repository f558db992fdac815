package gate

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// The backends of a process that has ended work on until they look at their sockets. One whose commit waits for the disk or a
// standby does not. Nothing tells them from other clients', so a pause waits for every transaction that may be one of theirs.

// OrphanLife is how long the others take to notice, by client_connection_check_interval.
const OrphanLife = 1500 * time.Millisecond

// transactionsSQL lists the other sessions with their transactions, whether each is idle, and whether it may be waiting in its commit.
// A procedure has no transaction between two. The login may not see what other roles wait for; $1 says whether those count,
// and $2 whether they do so with no standby.
const transactionsSQL = `SELECT a.pid, l.virtualxid, a.state = 'idle',
	a.backend_xid IS NOT NULL AND (a.state IS NULL AND $1::pg_catalog.bool AND ($2::pg_catalog.bool OR ` + backend.StandbySQL + `)
		OR a.wait_event ~* '^(SyncRep|WAL|CommitDelay)')
FROM pg_catalog.pg_stat_get_activity(NULL) a LEFT JOIN pg_catalog.pg_lock_status() l ON a.pid = l.pid AND l.virtualxid = l.virtualtransaction
WHERE a.usesysid IS NOT NULL AND a.pid <> pg_catalog.pg_backend_pid()`

// Orphans are the sessions that may have outlived one process. It is safe for concurrent use.
type Orphans struct {
	since time.Time
	life  time.Duration // how long they may take to notice

	mu       sync.Mutex
	open     map[string]string // their virtual transaction IDs, by process ID; nil until the server has listed them
	gone     bool
	stuck    bool // all of those may be waiting in their commits
	released bool // a later commit has since become durable
}

// SuspectOrphans takes a process that has just ended.
func SuspectOrphans(life time.Duration) *Orphans { return &Orphans{since: time.Now(), life: life} }

// Watch asks the server which are left, if any were. room says that it has a place for the backend that would try the disk.
func (o *Orphans) Watch(ctx context.Context, conn *backend.Conn, room bool) error {
	o.mu.Lock()
	gone, released, young := o.gone, o.released, time.Since(o.since) < o.life
	if o.mu.Unlock(); gone {
		return nil
	}
	rows, err := conn.Query(ctx, transactionsSQL, strconv.FormatBool(!released), strconv.FormatBool(room))
	if withheld := backend.Withheld(err); err != nil && !withheld {
		return err
	} else if withheld && young {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	open := map[string]string{}
	for _, row := range rows {
		pid, transaction, idle, waits := row[0], row[1], row[2] == "t", row[3] == "t"
		earlier, suspected := o.open[pid]
		if (suspected || o.open == nil && !idle) && (young || waits && (!o.stuck || transaction == earlier)) {
			open[pid] = transaction
		}
	}
	o.open, o.stuck, o.gone = open, !young, len(open) == 0
	return nil
}

// MayCommit reports whether any may be left. A server that does not answer gets the time to notice.
func (o *Orphans) MayCommit(answers bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.gone && (answers || time.Since(o.since) < o.life)
}

// Stuck reports whether those that are left may all be waiting in their commits.
func (o *Orphans) Stuck() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stuck && !o.gone
}

// Release says that a later commit has become durable, so that theirs wait no longer.
func (o *Orphans) Release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.released = true
}

// Overdue returns an error if some are left that will not notice.
func (o *Orphans) Overdue() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.gone || !o.stuck || o.released || time.Since(o.since) < 2*o.life {
		return nil
	}
	e := wire.Errorf("55000", "commits from before a process of this node ended may be waiting for a standby or the disk; the node stays paused until RESUME")
	e.Hint = "Bring the standby back, or end these server processes, and PAUSE again: " + strings.Join(slices.Sorted(maps.Keys(o.open)), ", ")
	return e
}
