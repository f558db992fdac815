package backend

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// identity tells one run of one server from all others.
type identity struct{ address, started string }

// lineage places a server in a cluster's history. Each promotion starts a higher timeline.
type lineage struct {
	system   string // the cluster's identifier, or "" if the server does not tell
	timeline uint64 // or 0, as for a standby
}

// succeeds reports whether l is known to have been promoted since other.
func (l lineage) succeeds(other lineage) bool {
	return l.system != "" && l.system == other.system && l.timeline > other.timeline
}

// mayBeOf reports whether the two are not known to be of different clusters.
func (l lineage) mayBeOf(other lineage) bool {
	return l.system == other.system || l.system == "" || other.system == ""
}

// Place is what a restart of a server leaves as it was.
type Place struct {
	Address  string `json:"Primary"`
	System   string
	Timeline uint64
}

func (p Place) lineage() lineage { return lineage{p.System, p.Timeline} }

func (c *Conn) place() Place { return Place{c.server.address, c.lineage.system, c.lineage.timeline} }

// place needs u.mu.
func (u *Upstream) place() Place {
	return Place{u.primary.address, u.lineage.system, u.lineage.timeline}
}

const (
	// systemSQL also gives the least age of the control file, whose time is in whole seconds.
	systemSQL = alike + "SELECT system_identifier, date_part('epoch', now() - pg_control_last_modified)::numeric - 1 FROM pg_catalog.pg_control_system()"

	// timelineSQL takes the timeline from the name of the WAL file, since the control file has it only after a checkpoint.
	// It also gives the seconds since the server's start.
	timelineSQL = alike + `SELECT CASE WHEN pg_catalog.pg_is_in_recovery() THEN '0' ELSE pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()), 8) END,
pg_catalog.date_part('epoch', pg_catalog.now() - pg_catalog.pg_postmaster_start_time())::pg_catalog.numeric`
)

// Withheld reports whether the server has refused a query, and not merely cancelled it.
func Withheld(err error) bool {
	e, refused := wire.Refusal(err)
	return refused && e.Code != wire.CodeCancelled
}

// readRow returns nil if the server withholds the answer, as some managed services do.
func (c *Conn) readRow(sql string, columns int) ([]string, error) {
	rows, err := c.script(sql)
	if _, withheld := wire.Refusal(err); withheld {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if len(rows) != 1 || len(rows[0]) != columns {
		return nil, errShape
	}
	return rows[0], nil
}

func (c *Conn) readLineage() error {
	row, err := c.readRow(systemSQL, 2)
	if row != nil {
		c.lineage.system = row[0]
		c.promoted.latest, err = secondsAgo(row[1])
	}
	if err != nil {
		return err
	}
	if row, err = c.readRow(timelineSQL, 2); row == nil {
		return err
	}
	if c.born, err = secondsAgo(row[1]); err == nil {
		c.lineage.timeline, err = strconv.ParseUint(row[0], 16, 32)
	}
	return err
}

func secondsAgo(seconds string) (time.Time, error) {
	age, err := time.ParseDuration(seconds + "s")
	return time.Now().Add(-age), err
}

// checkLineage refuses an old primary that has come back. Rows stored there would be lost with it.
// Only the proxy's own login may accept a server that does not tell, since a client's role may just lack the right.
func (u *Upstream) checkLineage(c *Conn, own bool) error {
	if u.config.Standby {
		if err := u.readCrashes(c); err != nil {
			return err
		}
	}
	u.mu.Lock()
	follows := u.appointed != nil
	primary, place, newest, left, err := u.primary, u.place(), u.lineage, u.left, u.checkAppointed(c)
	u.mu.Unlock()
	if err != nil {
		return err
	} else if c.server == primary {
		return u.checkContest(place)
	}
	if err := c.readLineage(); err != nil {
		return err
	}
	if !follows && primary.address != c.server.address && c.lineage.succeeds(newest) {
		if err := u.datePromotion(c, own); err != nil {
			return err
		}
	}
	if err := c.readResumed(); err != nil {
		return err
	}
	if err := u.readTally(c); err != nil {
		return err
	}
	if err := u.readSeal(c); err != nil {
		return err
	}
	switch {
	case u.config.Standby && c.lineage.timeline != 0: // it has been promoted during the login
		return notStandby{}
	case !own && (c.lineage.system == "" || !u.config.Standby && (c.lineage.timeline == 0 || c.resumed == resumption{})):
		return errors.New("the role may not read its timeline, and the proxy's own login has yet to")
	case c.lineage.timeline != 0 && newest.succeeds(c.lineage):
		return fmt.Errorf("%w: it is on timeline %d, and this node has seen timeline %d; if it is the primary after all, restart the node",
			ErrNotPrimary, c.lineage.timeline, newest.timeline)
	case c.lineage.timeline == 0 && newest.timeline != 0 && c.server.address != primary.address:
		return errors.New("it does not tell its timeline, as the primary did; if it is the primary now, restart the node")
	case slices.Contains(left, c.lineage.system):
		return fmt.Errorf("%w: this node has left its cluster for another; if it is the primary after all, restart the node", ErrNotPrimary)
	}
	return u.checkContest(c.place())
}
