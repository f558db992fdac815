//go:build !linux

package localpg

import "syscall"

// ChildAttr returns attributes for a child process. Only Linux can signal an
// orphan, so here the child stays within reach of the terminal's Ctrl-C.
func ChildAttr(syscall.Signal) *syscall.SysProcAttr { return &syscall.SysProcAttr{} }
