package localpg

import "syscall"

// ChildAttr returns attributes for a child process that the terminal's Ctrl-C
// does not reach, and that gets the signal if this process dies first.
//
// It has a session of its own, as each of PostgreSQL's processes has. Linux may share the
// cores among sessions, and all nodes together would then get no more than one backend.
func ChildAttr(orphaned syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: orphaned}
}
