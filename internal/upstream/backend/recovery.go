package backend

import (
	"math"
	"strings"
	"time"
)

// A server that recovers from the crash of one process keeps its start time. Yet it hands out the IDs of transactions that
// had not reached the disk again, so a catalog row's xmin may then stand for other DDL than before.

const replayedSQL = Alike + "SELECT pg_catalog.concat('at ', CASE WHEN NOT pg_catalog.pg_is_in_recovery() THEN pg_catalog.pg_last_wal_replay_lsn() END)"

// countedSQL changes with each such recovery, which discards the statistics. So does an operator's reset of them.
const countedSQL = Alike + "SELECT concat('since ', extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time()))"

// counting is what that has returned in one generation.
type counting struct {
	generation uint64
	since      string
}

// readReplayed learns where the server's last recovery ended, or else since when it has counted, unless it tells neither.
func (c *Conn) readReplayed() error {
	row, err := c.ReadRow(replayedSQL, 1)
	if row != nil {
		c.replayed = row[0]
	} else if err == nil {
		if row, err = c.ReadRow(countedSQL, 1); row != nil {
			c.counted = row[0]
		}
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
// It reports whether that server has counted anew, which is all that shows a crash to a login whose RecoveredTo is Untold.
func (d *Dialer) Admit(c *Conn, generation uint64, system string, rewinds uint64) (recounts bool) {
	c.Generation = generation
	c.Defaults.Place(system, rewinds)
	d.admitted.Store(true)
	return d.noteReplayed(c)
}

func (d *Dialer) noteReplayed(c *Conn) (recounts bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.recoveries = &d.recoveries; c.replayed != "" && c.replayed != d.replayed {
		d.replayed = c.replayed
		d.recoveries.Add(1)
	}
	if c.counted != "" {
		if recounts = d.counted.generation == c.Generation && d.counted.since != c.counted; recounts {
			d.recoveries.Add(1)
		}
		d.counted = counting{c.Generation, c.counted}
	}
	if c.opened, c.lastReplayed, c.commits = time.Now(), d.replayed, &d.commits; c.own {
		d.commits.noteSettings(c, c.atLogin)
	}
	return recounts
}

// Recoveries rises when any login shows that the server has recovered from a crash. What was read from its catalog
// under a lower number must be read again, whatever its version.
func (c *Conn) Recoveries() uint64 { return c.recoveries.Load() }
