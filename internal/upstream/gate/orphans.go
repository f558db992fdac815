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
// standby does not, nor one in which unproved code has turned that look off. Nothing tells them from other clients', so a pause
// waits for every session that has been at work ever since. See journal/orphans.md.

// OrphanLife is how long the others take to notice, by client_connection_check_interval.
const OrphanLife = 1500 * time.Millisecond

// sessionsSQL gives the fields of a sighting for each other session. A procedure has no transaction between two.
// The login may not see what other roles do. Then $1 says whether their transactions may be waiting in their commits,
// and $2 whether they may with no standby. Their statements show by a snapshot, or by the wait for a lock.
const sessionsSQL = `SELECT a.pid, l.transaction, a.state = 'idle',
	pg_catalog.starts_with(a.state, 'idle') OR a.datid IS NULL OR a.backend_type NOT IN ('client backend', 'walsender'),
	a.state = 'active' AND a.backend_type = 'client backend' OR a.backend_xmin IS NOT NULL OR l.blocked,
	a.backend_xid IS NOT NULL AND (a.state IS NULL AND $1::pg_catalog.bool AND ($2::pg_catalog.bool OR ` + backend.StandbySQL + `)
		OR a.wait_event ~* '^(SyncRep|WAL|CommitDelay)')
FROM pg_catalog.pg_stat_get_activity(NULL) a LEFT JOIN (
	SELECT pid, pg_catalog.min(virtualxid) FILTER (WHERE virtualxid = virtualtransaction) AS transaction, pg_catalog.bool_or(NOT granted) AS blocked
	FROM pg_catalog.pg_lock_status() GROUP BY pid) l ON a.pid = l.pid
WHERE a.usesysid IS NOT NULL AND a.pid <> pg_catalog.pg_backend_pid()`

// sighting is what one look shows of a session.
type sighting struct {
	pid, transaction string // the latter is virtual
	idle             bool   // outside a transaction
	rests            bool   // it certainly runs no client's statement
	runs             bool   // it seems to run one
	commits          bool   // it may be waiting in its commit
}

// suspect is a session that may be an orphan.
type suspect struct {
	transaction string
	quiet       int // for how many looks in a row it has run no statement within one transaction, up to enoughLooks
}

// enoughLooks show that a session of another role has waited for its client, as an orphan never does.
// One could fall between two transactions of a procedure.
const enoughLooks = 3

func (s suspect) mayRun() bool { return s.quiet < enoughLooks }

// after returns s as of another look.
func (s suspect) after(seen sighting) suspect {
	switch {
	case seen.rests || !s.mayRun():
		return suspect{seen.transaction, enoughLooks}
	case seen.runs:
		return suspect{seen.transaction, 0}
	case seen.transaction != s.transaction:
		return suspect{seen.transaction, 1}
	}
	return suspect{seen.transaction, s.quiet + 1}
}

// Orphans are the sessions that may have outlived one process. It is safe for concurrent use.
type Orphans struct {
	since time.Time
	life  time.Duration // how long they may take to notice; 0 if the operator says that no statement is left

	mu       sync.Mutex
	open     map[string]suspect // by process ID; nil until the server has listed them
	gone     bool
	running  bool // some may be in a statement, and have had the time to notice
	stuck    bool // all of them may be waiting in their commits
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
	rows, err := conn.Query(ctx, sessionsSQL, strconv.FormatBool(!released), strconv.FormatBool(room))
	if withheld := backend.Withheld(err); err != nil && !withheld {
		return err
	} else if withheld && young {
		return nil
	}
	sessions := make([]sighting, len(rows))
	for i, row := range rows {
		sessions[i] = sighting{row[0], row[1], row[2] == "t", row[3] == "t" || o.life == 0, row[4] == "t", row[5] == "t"}
	}
	o.narrow(sessions, young)
	return nil
}

// narrow takes one look at all sessions. young says that an orphan may not have noticed yet.
func (o *Orphans) narrow(sessions []sighting, young bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	open, running := map[string]suspect{}, false
	for _, seen := range sessions {
		earlier, suspected := o.open[seen.pid]
		if !suspected && (o.open != nil || seen.idle) {
			continue
		}
		now := earlier.after(seen)
		if young || now.mayRun() || seen.commits && (!o.stuck || now.transaction == earlier.transaction) {
			open[seen.pid], running = now, running || now.mayRun()
		}
	}
	o.open, o.gone, o.running, o.stuck = open, len(open) == 0, !young && running, !young && !running
}

// MayCommit reports whether any may be left. A server that does not answer gets the time to notice.
func (o *Orphans) MayCommit(answers bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.gone && (answers || time.Since(o.since) < o.life)
}

// Running reports whether some that are left may be in a statement. Further looks may clear those.
func (o *Orphans) Running() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.running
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
	pids := strings.Join(slices.Sorted(maps.Keys(o.open)), ", ")
	switch {
	case o.gone || time.Since(o.since) < 2*o.life:
	case o.running:
		e := wire.Errorf("55000", "statements from before a process of this node ended may still be running, and may be its clients'; the node stays paused until RESUME")
		e.Hint = "Without pg_read_all_stats, the proxy's role takes any client that never rests for one. Wait for these server processes, or end them, and PAUSE again: " + pids
		return e
	case o.stuck && !o.released:
		e := wire.Errorf("55000", "commits from before a process of this node ended may be waiting for a standby or the disk; the node stays paused until RESUME")
		e.Hint = "Bring the standby back, or end these server processes, and PAUSE again: " + pids
		return e
	}
	return nil
}
