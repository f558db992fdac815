//go:build !linux

package backend

import (
	"syscall"
	"time"
)

// limitSilence needs TCP_USER_TIMEOUT, which only Linux has.
func limitSilence(syscall.RawConn, time.Duration) error { return nil }
