package gate

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// The backends of a process that has ended work on until they look at their sockets. One whose commit waits for the disk or a
// standby does not, nor one in which unproved code has turned that look off. Nothing tells them from other clients', so a pause
// waits for every session that may have been at work ever since. See journal/orphans.md.

// OrphanLife is how long the others take to notice, by client_connection_check_interval.
const OrphanLife = 1500 * time.Millisecond

// sessionsSQL gives the fields of a sighting for each other session. The login may not see the state of other roles',
// and a WAL sender is active for good. Those may be at work whenever they have a transaction.
const sessionsSQL = `SELECT a.pid, a.state = 'idle',
	pg_catalog.starts_with(a.state, 'idle') OR a.datid IS NULL OR a.backend_type NOT IN ('client backend', 'walsender'),
	a.state = 'active' AND a.backend_type = 'client backend' OR l.virtualxid IS NOT NULL
FROM pg_catalog.pg_stat_get_activity(NULL) a LEFT JOIN pg_catalog.pg_lock_status() l ON a.pid = l.pid AND l.virtualxid = l.virtualtransaction
WHERE a.usesysid IS NOT NULL AND a.pid <> pg_catalog.pg_backend_pid()`

// sighting is what one look shows of a session.
type sighting struct {
	pid   string
	idle  bool // it is known to be outside a transaction
	rests bool // it is known to run no client's statement
	works bool // it may run one
}

// enoughLooks in a row at a session that does not work show that it has waited for its client, as an orphan never does.
// One could fall between two transactions of a procedure.
const enoughLooks = 3

// Orphans are the sessions that may have outlived one process. It is safe for concurrent use.
type Orphans struct {
	since time.Time
	life  time.Duration // how long they may take to notice

	mu       sync.Mutex
	suspects map[string]int // by process ID, the looks in a row that have found no work; nil until the server has listed them
	gone     bool
}

// SuspectOrphans takes a process that has just ended. A life of 0 says that there was none.
func SuspectOrphans(life time.Duration) *Orphans {
	return &Orphans{since: time.Now(), life: life, gone: life == 0}
}

// Watch asks the server which are left, if any were.
func (o *Orphans) Watch(ctx context.Context, conn *backend.Conn) error {
	if !o.MayCommit(true) {
		return nil
	}
	young := o.Young()
	rows, err := conn.Query(ctx, sessionsSQL)
	if withheld := backend.Withheld(err); err != nil && !withheld {
		return err
	} else if withheld && young {
		return nil
	}
	sessions := make([]sighting, len(rows))
	for i, row := range rows {
		sessions[i] = sighting{row[0], row[1] == "t", row[2] == "t", row[3] == "t"}
	}
	o.narrow(sessions, young)
	return nil
}

// narrow takes one look at all sessions.
func (o *Orphans) narrow(sessions []sighting, young bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	left := map[string]int{}
	for _, seen := range sessions {
		quiet, suspected := o.suspects[seen.pid]
		switch {
		case !suspected && (o.suspects != nil || seen.idle):
			continue
		case seen.rests || quiet == enoughLooks:
			quiet = enoughLooks
		case seen.works:
			quiet = 0
		default:
			quiet++
		}
		if young || quiet < enoughLooks {
			left[seen.pid] = quiet
		}
	}
	o.suspects, o.gone = left, len(left) == 0
}

// Young reports whether an orphan that does look at its socket may not have done so yet.
func (o *Orphans) Young() bool { return time.Since(o.since) < o.life }

// MayCommit reports whether any may be left. A server that does not answer gets the time to notice.
func (o *Orphans) MayCommit(answers bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.gone && (answers || o.Young())
}

// Overdue returns an error if some are left that will not notice.
func (o *Orphans) Overdue() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.suspects) == 0 || time.Since(o.since) < 2*o.life {
		return nil
	}
	e := wire.Errorf("55000", "statements from before a process of this node ended may still be running, or waiting for a standby or the disk; the node stays paused until RESUME")
	e.Detail = "They may be other clients'. Without pg_read_all_stats, the proxy's role takes any open transaction for a statement."
	e.Hint = "Let these server processes finish, or end them, and PAUSE again: " + strings.Join(slices.Sorted(maps.Keys(o.suspects)), ", ")
	return e
}
