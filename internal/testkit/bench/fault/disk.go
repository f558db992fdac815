package fault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// checkOwnFileSystem refuses to fill a disk that anything else may depend on.
func checkOwnFileSystem(dir string) error {
	refusal := fmt.Errorf("--fill-disk needs --dir to be an empty file system of its own, and %q is not", dir)
	if !isMountPoint(dir) {
		return refusal
	}
	entries, err := os.ReadDir(dir)
	if len(entries) > 1 || (len(entries) == 1 && entries[0].Name() != "lost+found") {
		return refusal
	}
	return err
}

func isMountPoint(dir string) bool {
	var own, parent syscall.Stat_t
	return syscall.Stat(dir, &own) == nil && syscall.Stat(filepath.Join(dir, ".."), &parent) == nil && own.Dev != parent.Dev
}

// fillDisk takes all free space. A server that then cannot write its WAL stops,
// so it is started again afterwards.
func (s *site) fillDisk(ctx context.Context, _ *node, d time.Duration) error {
	path := filepath.Join(s.config.Dir, "filler")
	if err := errors.Join(fill(ctx, path), load.Sleep(ctx, d), os.Remove(path)); err != nil {
		return err
	}
	for _, server := range []*localpg.Server{s.primary, s.standby} {
		if server == nil || server.Exec(ctx, "") == nil {
			continue
		}
		if err := errors.Join(server.Crash(), server.Restart(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func fill(ctx context.Context, path string) error {
	var disk syscall.Statfs_t
	if err := syscall.Statfs(filepath.Dir(path), &disk); err != nil {
		return err
	}
	// The servers are still writing, so the last part is taken by writing too.
	const margin = 128 << 20
	size := max(1, int64(disk.Bavail)*int64(disk.Bsize)-margin) //nolint:unconvert // the types differ between systems
	if out, err := exec.CommandContext(ctx, "fallocate", "--length", fmt.Sprint(size), path).CombinedOutput(); err != nil {
		return fmt.Errorf("fallocate: %w: %s", err, out)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	zeros, err := os.Open("/dev/zero")
	if err != nil {
		return err
	}
	defer zeros.Close()
	if _, err := io.Copy(file, zeros); !errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("fill the disk: %w", err)
	}
	return nil
}
