//go:build !linux

package dock

import (
	"errors"

	"golang.org/x/sys/unix"
)

// On other systems every connection stays with its own goroutine.
const (
	canDock    = false
	pollClosed = unix.POLLHUP
)

type (
	poller struct{}
	sight  struct{}
)

func newPoller() (*poller, error)   { return &poller{}, nil }
func (*poller) add(int) error       { return errors.ErrUnsupported }
func (*poller) remove(int)          {}
func (*poller) close()              {}
func (*poller) look(*sight) []event { return nil }
func (*poller) wait() []event       { return nil }
