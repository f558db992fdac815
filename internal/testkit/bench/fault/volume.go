package fault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// volume is an ext4 file system in a file, which can forget what was not synced. It needs root.
type volume struct {
	dir     string // holds the image and the mount point
	mounted bool
}

func (v *volume) image() string { return filepath.Join(v.dir, "image") }
func (v *volume) path() string  { return filepath.Join(v.dir, "mount") }

func newVolume(parent string) (_ *volume, err error) {
	v := &volume{}
	if v.dir, err = os.MkdirTemp(parent, "pgcarpool-volume-"); err != nil {
		return nil, err
	}
	// The image is sparse, so only what is written takes space.
	err = errors.Join(os.Chmod(v.dir, 0o755), os.Mkdir(v.path(), 0o755), command("mkfs.ext4", "-q", v.image(), "32G"))
	if err == nil {
		err = v.mount()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make a file system (which needs root and a loop device): %w", err), v.remove())
	}
	return v, nil
}

func (v *volume) mount() error {
	err := command("mount", "-o", "loop", v.image(), v.path())
	v.mounted = err == nil
	return err
}

func (v *volume) unmount() error {
	err := command("umount", v.path())
	v.mounted = err != nil
	return err
}

// sync makes all that has been written durable.
func (v *volume) sync() error { return command("sync", "--file-system", v.path()) }

// cutPower stops the file system without writing its cache or its journal, and
// mounts what is left. No process may have its files open.
func (v *volume) cutPower() error {
	const shutdown, noLogFlush = 0x8004587D, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	if !isMountPoint(v.path()) {
		return fmt.Errorf("%s is no longer mounted", v.path()) // and the request would stop the machine's own disk
	}
	root, err := os.Open(v.path())
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdown, noLogFlush), root.Close()); err != nil {
		return fmt.Errorf("stop the file system: %w", err)
	}
	if err := v.unmount(); err != nil {
		return err
	}
	return v.mount()
}

func (v *volume) remove() error {
	if v.mounted {
		if err := v.unmount(); err != nil {
			return err
		}
	}
	return os.RemoveAll(v.dir)
}

func command(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}
