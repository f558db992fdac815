package backend

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Each process lists its backends in a file, which it keeps locked. So once it has ended, another can stop what they still run.

// Key cancels the statement of one backend, and never that of a later one with the same process ID.
type Key struct {
	PID    uint32
	Secret []byte
}

// Key returns c's.
func (c *Conn) Key() Key { return Key{c.PID, c.cancelKey} }

// CancelOther is Cancel for another backend of c's server.
func (c *Conn) CancelOther(ctx context.Context, key Key) error {
	other := Conn{Process: Process{PID: key.PID, cancelKey: key.Secret}, channel: c.channel}
	return other.Cancel(ctx)
}

func (u *Upstream) rosterPrefix() string { return "backends-" + url.PathEscape(u.System()) + "-" }

// KeepRoster writes what list returns after each change, until ctx ends.
func (u *Upstream) KeepRoster(ctx context.Context, changed <-chan struct{}, list func() []Key) {
	var file *os.File
	defer func() { _ = file.Close() }()
	for prefix := ""; u.register != ""; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		text, err := json.Marshal(list())
		if now := u.rosterPrefix(); err == nil && (file == nil || now != prefix) {
			_ = file.Close() // it may be nil
			prefix = now
			file, err = u.register.createLocked(prefix)
		}
		if err == nil {
			_, err = file.WriteAt(text, 0) // a reader ignores the rest of a longer list
		}
		if err != nil {
			u.log.Debug("cannot list the backends on disk", "error", err)
		}
	}
}

func (r register) createLocked(prefix string) (*os.File, error) {
	file, err := r.create()
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err == nil {
		err = os.Rename(file.Name(), filepath.Join(string(r), prefix+filepath.Base(file.Name())))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return file, nil
}

// DeadRosters returns the lists of this cluster that ended processes have left, by their paths. One that cannot be read is as none.
func (u *Upstream) DeadRosters() map[string][]Key {
	rosters := map[string][]Key{}
	entries, _ := os.ReadDir(string(u.register))
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), u.rosterPrefix()) {
			continue
		}
		if file, err := os.Open(filepath.Join(string(u.register), entry.Name())); err == nil {
			var keys []Key
			if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
				_ = json.NewDecoder(file).Decode(&keys)
				rosters[file.Name()] = keys
			}
			_ = file.Close()
		}
	}
	return rosters
}
