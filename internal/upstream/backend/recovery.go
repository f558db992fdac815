package backend

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A server that recovers from the crash of one process keeps its start time. Yet it hands out the IDs of transactions that
// had not reached the disk again, so a catalog row's xmin may then stand for other DDL than before.

const replayedSQL = alike + "SELECT pg_catalog.concat('at ', CASE WHEN NOT pg_catalog.pg_is_in_recovery() THEN pg_catalog.pg_last_wal_replay_lsn() END)"

// readReplayed learns where the server's last recovery ended, unless it does not tell.
func (c *Conn) readReplayed() error {
	rows, err := c.script(replayedSQL)
	if _, withheld := wire.Refusal(err); withheld {
		return nil
	} else if len(rows) == 1 && len(rows[0]) == 1 {
		c.replayed = rows[0][0]
	}
	return err
}

// noteReplayed takes a new backend of the primary. It needs u.mu.
func (u *Upstream) noteReplayed(c *Conn) {
	if c.recoveries = &u.recoveries; c.replayed != "" && c.replayed != u.replayed {
		u.replayed = c.replayed
		u.recoveries.Add(1)
	}
	if c.opened, c.lastReplayed, c.commits = time.Now(), u.replayed, &u.commits; c.own {
		u.commits.noteSettings(c, c.atLogin)
	}
}

// Recoveries rises when any login shows that the server has recovered from a crash. What was read from its catalog
// under a lower number must be read again, whatever its version.
func (c *Conn) Recoveries() uint64 { return c.recoveries.Load() }
