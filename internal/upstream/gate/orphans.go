package gate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// The backends of a process that has ended work on until they look at their sockets. One whose commit waits for the disk or a
// standby does not, nor one in which unproved code has turned that look off. Nothing tells them from other clients', so a pause
// waits for every session that may have been at work ever since, and for a node that the server shows but does not hear.
// See journal/orphans.md.

// OrphanLife is how long the others take to notice, by client_connection_check_interval.
const OrphanLife = 1500 * time.Millisecond

// sessionsSQL gives the fields of a sighting for each other session. The login may not see the state of other roles',
// and a WAL sender is active for good. Those may be at work whenever they have a transaction.
// A live node's backends have run something in the last $1 seconds.
const sessionsSQL = `SELECT a.pid, a.state = 'idle' OR a.datid IS NULL OR a.backend_type NOT IN ('client backend', 'walsender'),
	a.state NOT IN ('idle', 'disabled') AND a.backend_type = 'client backend' OR l.virtualxid IS NOT NULL,
	node IS NOT NULL AND NOT pg_catalog.bool_or(a.pid = pg_catalog.pg_backend_pid() OR a.state_change IS NULL
		OR a.state_change > pg_catalog.now() - pg_catalog.make_interval(secs => $1)) OVER (PARTITION BY node),
	a.state = 'idle', a.pid = pg_catalog.pg_backend_pid(), pg_catalog.starts_with(a.state, 'idle'), l.virtualxid
FROM pg_catalog.pg_stat_get_activity(NULL) a LEFT JOIN pg_catalog.pg_lock_status() l ON a.pid = l.pid AND l.virtualxid = l.virtualtransaction
LEFT JOIN pg_catalog.split_part(a.application_name, ' ', 4) node ON pg_catalog.starts_with(a.application_name, '` + backend.NodePrefix + `')
	AND a.usesysid = pg_catalog.to_regrole(pg_catalog.quote_ident(SESSION_USER))
WHERE a.usesysid IS NOT NULL`

// sighting is what one look shows of a session.
type sighting struct {
	pid    string
	idle   bool // it is known to be outside a transaction
	rests  bool // that, or it serves no client
	works  bool // it may run a client's statement, or have a transaction whose COMMIT is on its way
	waits  bool // it is known to wait for its client
	silent bool // it shows a node that has not been heard since the process ended. The ends of that one's other links may be held up too

	transaction string // or ""
}

// suspect is a session that may be an orphan.
type suspect struct {
	quiet       int    // the looks in a row that have found no work
	transaction string // at the first look
}

// hasMovedOn reports whether a session waits for its client, and no longer in the transaction of the first look, as a poller does that is never idle.
func (s suspect) hasMovedOn(seen sighting) bool {
	return seen.waits && (seen.transaction == "" || seen.transaction != s.transaction)
}

// lastWords is how long after its end a process's own queries may still arrive, and so show no life.
const lastWords = 500 * time.Millisecond

// enoughLooks in a row at a session that does not work show that it has been outside a transaction.
// One could fall between two transactions of a procedure.
const enoughLooks = 3

// Orphans are the sessions that may have outlived one process. It is safe for concurrent use.
type Orphans struct {
	since time.Time
	life  time.Duration // how long they may take to notice

	mu       sync.Mutex
	suspects map[string]suspect // by process ID; nil until the server has listed them
	silent   []string           // those of them that were so at the last look, once that was no longer young
	relook   time.Time          // when all sessions are suspected anew, since such a one has left
	gone     bool
}

// SuspectOrphans takes a process that has just ended. A life of 0 says that there was none.
func SuspectOrphans(life time.Duration) *Orphans {
	return &Orphans{since: time.Now(), life: life, gone: life == 0}
}

// SuspectStrays takes when another node was first missed. If that has only lost its own backend, it begins no transaction after strayDelay.
func SuspectStrays(since time.Time) *Orphans {
	return &Orphans{since: since, life: OrphanLife, relook: since.Add(strayDelay)}
}

// strayDelay is for a health check to fail, and the lease of the last to end.
const strayDelay = 2 * primary.CheckInterval

// Since returns when the process ended.
func (o *Orphans) Since() time.Time { return o.since }

// Watch asks the server which are left, if any were.
func (o *Orphans) Watch(ctx context.Context, conn *backend.Conn) error {
	if !o.MayCommit(true) {
		return nil
	}
	young := o.Young()
	rows, err := conn.Query(ctx, sessionsSQL, fmt.Sprint((time.Since(o.since) - lastWords).Seconds()))
	if withheld := backend.Withheld(err); err != nil && !withheld {
		return err
	} else if withheld && young {
		return nil
	}
	var sessions []sighting
	for _, row := range rows {
		if own := row[5] == "t"; !own {
			sessions = append(sessions, sighting{
				pid: row[0], rests: row[1] == "t", works: row[2] == "t", silent: row[3] == "t", idle: row[4] == "t", waits: row[6] == "t", transaction: row[7],
			})
		}
	}
	o.narrow(sessions, young, time.Now())
	return nil
}

// narrow takes one look at all sessions.
func (o *Orphans) narrow(sessions []sighting, young bool, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, pid := range o.silent {
		if !slices.ContainsFunc(sessions, func(seen sighting) bool { return seen.pid == pid }) { // its node's last packets are arriving
			o.suspects, o.relook = nil, now.Add(o.life)
		}
	}
	if o.silent = nil; now.Before(o.relook) {
		return
	}
	left := map[string]suspect{}
	for _, seen := range sessions {
		s, suspected := o.suspects[seen.pid]
		if !suspected {
			s.transaction = seen.transaction
		}
		switch {
		case !suspected && (o.suspects != nil || seen.idle && !seen.silent):
			continue
		case seen.silent:
			if s.quiet = 0; !young {
				o.silent = append(o.silent, seen.pid)
			}
		case seen.rests || s.hasMovedOn(seen) || s.quiet == enoughLooks:
			s.quiet = enoughLooks
		case seen.works:
			s.quiet = 0
		default:
			s.quiet++
		}
		if young || s.quiet < enoughLooks {
			left[seen.pid] = s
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
	e := wire.Errorf("55000", "statements from before a node's process ended may still be running, or waiting for a standby or the disk; the node stays paused until RESUME")
	e.Detail = "They may be other clients'. A transaction that has been open ever since counts too, and so does a node that has been silent, since their last packets may be on their way."
	e.Hint = "Let these server processes finish, or end them, and PAUSE again: " + strings.Join(slices.Sorted(maps.Keys(o.suspects)), ", ")
	return e
}
