package backend

import (
	"math"
	"strings"
	"time"
)

// A server that recovers from the crash of one process keeps its start time. Yet it hands out the IDs of transactions that
// had not reached the disk again, so a catalog row's xmin may then stand for other DDL than before.

const replayedSQL = Alike + "SELECT pg_catalog.concat('at ', CASE WHEN NOT pg_catalog.pg_is_in_recovery() THEN pg_catalog.pg_last_wal_replay_lsn() END)"

// readReplayed learns where the server's last recovery ended, unless it does not tell.
func (c *Conn) readReplayed() error {
	row, err := c.ReadRow(replayedSQL, 1)
	if row != nil {
		c.replayed = row[0]
	}
	return err
}

// Untold is the RecoveredTo of a login to which the server does not tell that.
const Untold = math.MaxUint64

// RecoveredTo returns where the server's last recovery had ended at c's login, or 0 if it has had none.
func (c *Conn) RecoveredTo() uint64 {
	if c.replayed == "" {
		return Untold
	}
	return parseLSN(strings.TrimPrefix(c.replayed, "at "))
}

// Admit takes a new backend of the primary, with that server's generation and cluster, and how often the node has seen commits lost.
func (d *Dialer) Admit(c *Conn, generation uint64, system string, rewinds uint64) {
	c.Generation = generation
	c.Defaults.Place(system, rewinds)
	d.admitted.Store(true)
	d.noteReplayed(c)
}

func (d *Dialer) noteReplayed(c *Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.recoveries = &d.recoveries; c.replayed != "" && c.replayed != d.replayed {
		d.replayed = c.replayed
		d.recoveries.Add(1)
	}
	if c.opened, c.lastReplayed, c.commits = time.Now(), d.replayed, &d.commits; c.own {
		d.commits.noteSettings(c, c.atLogin)
	}
}

// Recoveries rises when any login shows that the server has recovered from a crash. What was read from its catalog
// under a lower number must be read again, whatever its version.
func (c *Conn) Recoveries() uint64 { return c.recoveries.Load() }
