// Package scratch makes files without a name, for what would take too much memory. They go when they are closed, or their process ends.
package scratch

import (
	"errors"
	"os"
	"syscall"
)

// Create returns an empty one in a folder.
func Create(folder string) (*os.File, error) {
	file, err := os.CreateTemp(folder, "scratch-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Room makes a folder, and fails unless more bytes would leave as much of its disk free as the caller then holds. Others need it too.
func Room(folder string, held, more int64) error {
	var disk syscall.Statfs_t
	if err := errors.Join(os.MkdirAll(folder, 0o700), syscall.Statfs(folder, &disk)); err != nil {
		return err
	}
	if int64(disk.Bavail)*int64(disk.Bsize) < held+2*more { //nolint:unconvert // the types vary with the system
		return syscall.ENOSPC
	}
	return nil
}
