package localpg

import "syscall"

// ChildAttr returns attributes for a child process that the terminal's Ctrl-C
// does not reach, and that gets the signal if this process dies first.
func ChildAttr(orphaned syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: orphaned}
}
