package harness

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

// SlotsEnv names a folder of lock files, which bounds the tests that run at once in all processes together.
// Each test locks one of its files slot-*, and those that wait queue for its file "queue". test/known/run does the same.
const SlotsEnv = "PGCARPOOL_TEST_SLOTS"

// slotLease ends a turn early. A test that lasts longer mostly sleeps, or waits for subtests that need slots too.
const slotLease = 15 * time.Second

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
	release := func() { _ = slot.Close() } // a second call does nothing
	time.AfterFunc(slotLease, release)
	t.Cleanup(release)
}

func awaitSlot(dir string) (*os.File, error) {
	slotSeeker.Lock()
	defer slotSeeker.Unlock()
	queue, err := lockFile(filepath.Join(dir, "queue"), syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer queue.Close()
	paths, err := filepath.Glob(filepath.Join(dir, "slot-*"))
	for ; err == nil; time.Sleep(10 * time.Millisecond) {
		for _, path := range paths {
			if slot, err := lockFile(path, syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
				return slot, err
			}
		}
	}
	return nil, err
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
