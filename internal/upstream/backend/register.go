package backend

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/upstream/conninfo"
)

// An old primary that has come back looks like a true one whose standby is down. So that a restart of the node does not
// lead back to it, a file for each cluster lists the primaries that the node has used, with the latest last.

// register is the folder of those files. The zero register keeps nothing.
type register string

var errOutdated = fmt.Errorf("this node had left it for another before its restart; if it is the primary after all, %w", ErrNeedsPause)

// KeepRegister must come before the first dial.
func (u *Upstream) KeepRegister() {
	base := os.Getenv("XDG_STATE_HOME")
	if base == "" {
		base = conninfo.InHome(".local/state")
	}
	u.register = register(filepath.Join(base, "pgcarpool"))
}

func (r register) path(system string) string {
	return filepath.Join(string(r), "primaries-"+url.PathEscape(system)+".json")
}

// registered returns a cluster's list. One that cannot be read is as none.
func (u *Upstream) registered(system string) (primaries []Appointment) {
	if u.register == "" || system == "" {
		return nil
	}
	text, err := os.ReadFile(u.register.path(system))
	if err == nil {
		err = json.Unmarshal(text, &primaries)
	}
	if err == nil {
		return primaries
	} else if !errors.Is(err, fs.ErrNotExist) && len(u.target.Load().hosts) > 1 {
		u.log.Warn("cannot read which primaries this node has used", "error", err)
	}
	return nil
}

// outdated reports whether a node that has met no primary since its start had left c's server before that.
// If all other hosts say that they take no writes, or the later primary is off the list, the operator has gone back.
func (u *Upstream) outdated(c *Conn, answers []answer) bool {
	primaries := u.registered(c.lineage.system)
	if len(primaries) == 0 {
		return false
	}
	last := primaries[len(primaries)-1]
	if last.Address == c.server.address || last.Started == c.server.started || c.lineage.succeeds(last.lineage()) || !u.Lists(last.Address) {
		return false
	}
	left := last.lineage().succeeds(c.lineage) || slices.ContainsFunc(primaries, func(p Appointment) bool { return p.Place == c.place() })
	return slices.ContainsFunc(answers, func(a answer) bool {
		return left && !a.tells() || a.conn != nil && a.conn.place() == last.Place && a.conn.server.started != c.server.started
	})
}

// enter adds a new primary to its cluster's list, and to those of the clusters that the node has left for it.
func (u *Upstream) enter(next Appointment) {
	u.mu.Lock()
	systems, follows := append([]string{next.System, u.lineage.system}, u.left...), u.appointed != nil
	u.mu.Unlock()
	for _, system := range slices.Compact(systems) {
		primaries := u.registered(system)
		if u.register == "" || system == "" || follows || primaries == nil && len(u.target.Load().hosts) == 1 {
			continue
		}
		primaries = slices.DeleteFunc(primaries, func(p Appointment) bool { return p.Place == next.Place || p.Started == next.Started })
		if err := u.register.write(system, append(primaries, next)); err != nil {
			u.log.Warn("cannot note the primary on disk, so a restart of the node may lead to an old one; set XDG_STATE_HOME to a folder that it may write", "error", err)
		}
	}
}

// create returns a new file that only this user may read.
func (r register) create() (*os.File, error) {
	if err := os.MkdirAll(string(r), 0o700); err != nil {
		return nil, err
	}
	return os.CreateTemp(string(r), "")
}

func (r register) write(system string, primaries []Appointment) error {
	file, err := r.create()
	if err != nil {
		return err
	}
	if err = errors.Join(json.NewEncoder(file).Encode(primaries), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), r.path(system))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	folder, err := os.Open(string(r))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
