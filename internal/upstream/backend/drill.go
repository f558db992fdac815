package backend

import (
	"errors"
	"time"
)

// A standby that was promoted while the primary worked may be a drill's, and its higher timeline says nothing.
// A promotion writes the control file, so it is no younger than that.

// fenceDelay is how long after a promotion an operator may stop the old primary at no cost.
const fenceDelay = 2 * time.Second

var (
	errForked = errors.New("it was promoted beside the working primary, and lacks later transactions of that" + toReplace)
	errEarly  = errors.New("it was promoted beside the working primary, which has connect-timeout to come back")
)

// datePromotion gives c the earliest time that any login to its run has shown, since each checkpoint writes that file too.
func (u *Upstream) datePromotion(c *Conn) {
	if earlier, met := u.promotions.LoadOrStore(c.appointment(), c.promoted); met {
		c.promoted = earlier.(time.Time)
	}
}

func (c *Conn) promotedBefore(t time.Time) bool {
	return !c.promoted.IsZero() && t.Sub(c.promoted) > fenceDelay
}

// doubtsPromotion is objection for a server with a higher timeline. A promotion in a pause is a switchover.
func (s *search) doubtsPromotion(c *Conn) error {
	switch {
	case !s.listed, s.steppedDown, !c.promotedBefore(s.alive), s.MayMove && !c.promotedBefore(s.PausedAt):
	case c.promotedBefore(s.wrote), c.resumed.lacks(s.kept):
		return errForked
	case s.awaited:
		return errEarly
	}
	return nil
}
