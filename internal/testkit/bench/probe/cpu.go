package probe

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// clockTick is the unit of CPU times in /proc.
const clockTick = 10 * time.Millisecond

// TreeCPU returns the CPU time of a process and its children, living and ended.
// It is zero for no process, and where there is no /proc.
func TreeCPU(pid int) (total time.Duration) {
	if pid == 0 {
		return 0
	}
	all, _ := procfs.AllProcs()
	for _, process := range all {
		if s, err := process.Stat(); err == nil && (s.PID == pid || s.PPID == pid) {
			total += time.Duration(int(s.UTime+s.STime)+s.CUTime+s.CSTime) * clockTick
		}
	}
	return total
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
