//go:build !linux

package dock

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// On other systems every connection stays with its own goroutine.
const (
	canDock    = false
	pollClosed = unix.POLLHUP
)

type poller struct{}

func newPoller() (*poller, error)  { return &poller{}, nil }
func (*poller) add(int) error      { return errors.ErrUnsupported }
func (*poller) remove(int)         {}
func (*poller) close()             {}
func (*poller) stop()              {}
func (*poller) rest(time.Duration) {}
func (*poller) wait() []event      { return nil }
