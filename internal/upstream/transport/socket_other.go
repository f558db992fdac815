//go:build !linux

package transport

import "syscall"

// readLinkState needs Linux. Elsewhere only keepalives notice a silent peer.
func readLinkState(syscall.RawConn) linkState { return linkState{} }
