package backend

import (
	"context"
	"errors"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// Run identifies a server from its start or recovery to its next crash.
type Run struct {
	generation uint64
	replayed   string
}

// Run returns that of c's server.
func (c *Conn) Run() Run { return Run{c.Generation, c.lastReplayed} }

// Witnesses reports whether c, if it still works, is of the given run, which had not ended at the given time.
// Then the server has lost nothing that was committed in it.
func (c *Conn) Witnesses(run Run, at time.Time) bool {
	return c.Generation == run.generation && (c.opened.Before(at) || c.replayed != "" && c.replayed == run.replayed)
}

// DialBeside opens an Own backend on another's server, even if that has been made read-only and is no longer the primary.
func (d *Dialer) DialBeside(ctx context.Context, other *Conn) (*Conn, error) {
	c, err := d.dialHost(ctx, d.target.Load(), other.host, d.Own(), Own, settings.Set{}, func(c *Conn) error {
		if c.Started != other.Started {
			return errors.New("the server has been restarted or replaced")
		}
		return nil
	})
	if err == nil {
		c.opened, c.Generation, c.commits = time.Now(), other.Generation, &d.commits
	}
	return c, err
}

// Mark is which transactions had ended at one time.
type Mark struct {
	Snapshot string
	Run      Run
	At       time.Time // just before that

	Standby bool // commits wait for one
	Absent  bool // too few replication connections may be such
}

// commitNews is what the Own backends have last shown of the primary's commits.
type commitNews struct {
	level atomic.Pointer[string] // the server's default, made durable; nil while the Own login hides it
	quiet atomic.Bool
	mark  atomic.Pointer[Mark]

	bookmarks atomic.Bool // see WantBookmarks
}

func (n *commitNews) serverLevel() string {
	if level := n.level.Load(); level != nil {
		return *level
	}
	return ""
}

// noteSettings takes those of an Own backend.
func (n *commitNews) noteSettings(c *Conn, now commitSettings) {
	if n.quiet.Store(now.quiet); c.levelFixed || c.StartedWith(settingLevel) {
		n.level.Store(nil)
	} else {
		n.level.Store(new(durableLevel(now.level)))
	}
}

// StandbySQL is true if commits wait for a standby.
const StandbySQL = `(pg_catalog.textne(pg_catalog.current_setting('synchronous_standby_names'), '') AND NOT pg_catalog.pg_is_in_recovery())`

// CandidatesSQL counts the replication connections that may be synchronous standbys, and those whose priority the login may not see.
const CandidatesSQL = `(SELECT pg_catalog.count(*) FROM pg_catalog.pg_stat_get_wal_senders()
WHERE (pg_catalog.int4ne(sync_priority, 0) AND pg_catalog.texteq(state, 'streaming')) IS NOT FALSE)`

var quorum = regexp.MustCompile(`(?i)^\s*(?:(?:any|first)\s+)?(\d+)\s*\(`)

// Quorum returns for how many standbys a commit waits, given a synchronous_standby_names that is not empty.
func Quorum(names string) int {
	match := quorum.FindStringSubmatch(names)
	if match == nil {
		return 1
	}
	n, _ := strconv.Atoi(match[1])
	return n
}

const markSQL = `SELECT pg_catalog.pg_current_snapshot(), ` + StandbySQL + `,
` + CandidatesSQL + `,
pg_catalog.current_setting('synchronous_standby_names')`

// TakeMark renews the LastMark of all backends. c must be an Own one.
func (c *Conn) TakeMark(ctx context.Context) error {
	at := time.Now()
	rows, err := c.QueryPrepared(ctx, markSQL)
	if err != nil {
		return err
	}
	candidates, _ := strconv.Atoi(rows[0][2])
	mark := &Mark{Snapshot: rows[0][0], Run: c.Run(), At: at, Standby: rows[0][1] == "t", Absent: candidates < Quorum(rows[0][3])}
	for old := c.LastMark(); (old == nil || old.At.Before(at)) && !c.commits.mark.CompareAndSwap(old, mark); {
		old = c.LastMark()
	}
	return nil
}

// LastMark returns the latest that any backend has taken, or nil. Each health check takes one.
func (c *Conn) LastMark() *Mark { return c.commits.mark.Load() }

// LastMark is that of the primary's backends.
func (d *Dialer) LastMark() *Mark { return d.commits.mark.Load() }

// ReadCommitNews is part of a health check. What the Own login may not read stays unknown, which costs barriers.
func (c *Conn) ReadCommitNews(ctx context.Context) {
	if rows, err := c.QueryPrepared(ctx, "SELECT "+commitSettingsSQL); err == nil {
		c.commits.noteSettings(c, readCommitSettings(rows[0]))
		_ = c.TakeMark(ctx) // a lost backend fails the next check
	}
}
