package options

import (
	"errors"
	"time"
)

// Convoy says when reads merge, and how long they may hold up each other.
type Convoy struct {
	From    int           `name:"convoy-from" default:"16" help:"How many reads of one role and set of settings must be under way before further ones are merged. With 0, all are merged that can be."`
	Timeout time.Duration `name:"convoy-timeout" default:"50ms" help:"How long a read may run among others before it is stopped, and runs alone. With 0, no read is merged."`
}

// Validate names the first setting that is out of range.
func (c Convoy) Validate() error {
	switch {
	case c.From < 0:
		return errors.New("convoy-from: must not be negative")
	case c.Timeout != 0 && (c.Timeout < time.Millisecond || c.Timeout > time.Hour):
		return errors.New("convoy-timeout: must be 0, or from 1ms to 1h")
	}
	return nil
}

// Budget is the server's time for all reads of a convoy, by their costs so far.
func (c Convoy) Budget() time.Duration { return c.Timeout / 16 }

// Patience is how long a read waits for a convoy that has left.
func (c Convoy) Patience() time.Duration { return 4 * c.Timeout }
