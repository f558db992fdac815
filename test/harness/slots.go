package harness

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// SlotsEnv names a folder of lock files, by which the tests of all processes share the machine. They queue for its file "second",
// and then for "first", so that no process can pass another. The first starts once it has locked one of the files slot-*, or once
// some cores are idle, as when other tests sleep. test/known/run does the same.
const SlotsEnv = "PGCARPOOL_TEST_SLOTS"

const (
	slotLease = time.Minute // since a holder may be waiting for subtests that need slots too
	slotPoll  = 30 * time.Millisecond
	spareCPU  = 0.15 // the share that counts as some cores
)

var (
	slotHolders sync.Map   // of testing.TB
	slotSeeker  sync.Mutex // so that processes take turns, however many tests each has
)

// takeSlot comes before a test's first server, database or proxy.
func takeSlot(t testing.TB) {
	t.Helper()
	dir := os.Getenv(SlotsEnv)
	if _, has := slotHolders.LoadOrStore(t, true); has || dir == "" {
		return
	}
	slot, err := awaitSlot(dir)
	Must(t, err)
	if slot != nil {
		release := func() { _ = slot.Close() } // a second call does nothing
		time.AfterFunc(slotLease, release)
		t.Cleanup(release)
	}
}

// awaitSlot returns nil if the test may start without one.
func awaitSlot(dir string) (*os.File, error) {
	slotSeeker.Lock()
	defer slotSeeker.Unlock()
	second, err := lockFile(filepath.Join(dir, "second"), syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	first, err := lockFile(filepath.Join(dir, "first"), syscall.LOCK_EX)
	if err = errors.Join(err, second.Close()); err != nil {
		return nil, err
	}
	defer func() { _ = first.Close() }()
	paths, err := filepath.Glob(filepath.Join(dir, "slot-*"))
	for idle := 0.0; err == nil && idle < spareCPU; idle, err = idleShare(slotPoll) {
		for _, path := range paths {
			if slot, err := lockFile(path, syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
				return slot, err
			}
		}
	}
	return nil, err
}

// idleShare watches the machine's cores for a while.
func idleShare(span time.Duration) (float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	began := time.Now()
	before, err := proc.Stat()
	if err != nil {
		return 0, err
	}
	time.Sleep(span)
	after, err := proc.Stat()
	return (after.CPUTotal.Idle - before.CPUTotal.Idle) / time.Since(began).Seconds() / float64(len(before.CPU)), err
}

func lockFile(path string, how int) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), how); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
