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

// stolenCPU returns how long this machine's processors have waited for their host's.
func stolenCPU() time.Duration {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := fs.Stat()
	return time.Duration(stat.CPUTotal.Steal * float64(time.Second))
}

// OwnCPU returns the CPU time of this process.
func OwnCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
