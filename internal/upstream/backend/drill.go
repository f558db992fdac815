package backend

import (
	"errors"
	"fmt"
	"time"
)

// A standby that was promoted while the primary worked may be a drill's, and its higher timeline says nothing.
// A promotion writes the control file, so it is no younger than that.

// fenceDelay is how long after a promotion an operator may stop the old primary at no cost.
const fenceDelay = 2 * time.Second

// reportLife is how often the other hosts are asked, so that a node which cannot read the date of a drill has seen it in time.
const reportLife = 30 * time.Second

var (
	errForked = errors.New("it was promoted beside the working primary, and lacks later transactions of that" + toReplace)
	errEarly  = errors.New("it was promoted beside the working primary, which has connect-timeout to come back")
)

// span is when something has happened.
type span struct {
	earliest, latest time.Time
	sure             bool // or it may have been at any earlier time
}

// promotionSQL gives the age of a timeline's history file, in whole seconds. It needs pg_monitor.
const promotionSQL = alike + `SET LOCAL exit_on_error = off;
SELECT max(date_part('epoch', now() - modification)::numeric) FROM pg_ls_waldir() WHERE name = '%08X.history'`

var errUndated = errors.New("the role may not read when it was promoted, and the proxy's own login has yet to")

// datePromotion takes a successor. Without its history file, the control file's time at the first login to its run counts,
// since each checkpoint writes that too. That login must be the proxy's own, which may have more rights.
func (u *Upstream) datePromotion(c *Conn, own bool) error {
	if first, met := u.promotions.Load(c.appointment()); met {
		c.promoted = first.(span)
		return nil
	}
	asked := time.Now()
	row, err := c.readRow(fmt.Sprintf(promotionSQL, c.lineage.timeline), 1)
	if row != nil && row[0] != "" {
		var written time.Time
		if written, err = secondsAgo(row[0]); err == nil && written.Before(c.promoted.latest) { // or it has been copied since
			c.promoted = span{written.Add(-time.Since(asked)), written.Add(time.Second), true}
		}
	}
	if err == nil && !own && !c.promoted.sure {
		return errUndated
	} else if err == nil {
		u.promotions.Store(c.appointment(), c.promoted)
	}
	return err
}

func (c *Conn) promotedBefore(t time.Time) bool {
	return !c.promoted.latest.IsZero() && t.Sub(c.promoted.latest) > fenceDelay
}

// doubtsPromotion is objection for a server with a higher timeline. A promotion in a pause is a switchover.
func (s *search) doubtsPromotion(c *Conn) error {
	switch {
	case !s.listed, s.steppedDown, !c.promotedBefore(s.alive), s.MayMove && !c.promotedBefore(s.PausedAt):
	case c.promotedBefore(s.confirmed.wrote), c.resumed.lacks(s.confirmed.kept):
		return errForked
	case s.awaited:
		return errEarly
	}
	return nil
}
