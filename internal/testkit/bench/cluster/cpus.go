package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// CPUs is a set of processors. An empty one means no pinning.
type CPUs []uint64

// String returns the list as taskset reads it.
func (c CPUs) String() string {
	var names []string
	for _, cpu := range c {
		names = append(names, strconv.FormatUint(cpu, 10))
	}
	return strings.Join(names, ",")
}

// Cores returns how many processors a process pinned to c can use.
func (c CPUs) Cores() int {
	if len(c) == 0 {
		return runtime.NumCPU()
	}
	return len(c)
}

// Share returns the processors of one of n processes: its own, if there are two
// for each, and otherwise all.
func (c CPUs) Share(i, n int) CPUs {
	if len(c) < 2*n {
		return c
	}
	return c[i*len(c)/n : (i+1)*len(c)/n]
}

// Layout gives each part of a benchmark its own processors.
type Layout struct{ Database, Proxies, Load CPUs }

const (
	databaseCores = 8
	leastToDivide = 6 // with fewer processors, a part would wait while another's stood idle
)

// allowed is the affinity that this process was given, before any Pin.
var allowed = sync.OnceValue(func() CPUs {
	self, err := procfs.Self()
	if err != nil {
		return nil // not Linux, so nothing can be pinned
	}
	status, _ := self.NewStatus()
	return status.CpusAllowedList
})

// Divide shares out the processors that this process was started with.
func Divide() Layout { return divide(allowed(), databaseCores) }

// divide gives the database its processors, or half of all if that is fewer, and halves the rest.
func divide(all CPUs, cores int) Layout {
	if len(all) < leastToDivide {
		return Layout{}
	}
	database := min(cores, len(all)/2)
	proxies := database + (len(all)-database+1)/2
	return Layout{Database: all[:database], Proxies: all[database:proxies], Load: all[proxies:]}
}

// Command returns a command that runs on the processors, and ends with this process.
func (c CPUs) Command(argv ...string) *exec.Cmd {
	if len(c) > 0 {
		argv = append([]string{"taskset", "-c", c.String()}, argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.SysProcAttr = localpg.ChildAttr(syscall.SIGKILL)
	return cmd
}

// Pin confines this process to the processors.
func (c CPUs) Pin() error {
	if len(c) == 0 {
		return nil
	}
	if out, err := exec.Command("taskset", "-a", "-p", "-c", c.String(), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	runtime.GOMAXPROCS(len(c))
	return nil
}
