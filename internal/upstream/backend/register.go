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
	"strings"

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
	primaries := u.listed(c.lineage.system)
	if len(primaries) == 0 {
		return false
	}
	last := primaries[len(primaries)-1]
	if last.Address == c.server.address || last.Started == c.server.started || c.lineage.succeeds(last.lineage()) {
		return false
	}
	left := last.lineage().succeeds(c.lineage) || slices.ContainsFunc(primaries, func(p Appointment) bool { return p.Place == c.place() })
	return slices.ContainsFunc(answers, func(a answer) bool {
		return left && !a.tells() || a.conn != nil && a.conn.place() == last.Place && a.conn.server.started != c.server.started
	})
}

// enter adds a new primary to the lists of its cluster, and of those that the node has left for it or had met at its hosts.
func (u *Upstream) enter(next Appointment) {
	earlier, several := u.listed(next.System), len(u.target.Load().hosts) > 1
	u.mu.Lock()
	systems, follows := append([]string{next.System, u.lineage.system}, u.left...), u.appointed != nil
	for _, p := range earlier {
		if u.primary == (identity{}) && p.Address != next.Address && p.Started != next.Started {
			u.former = append(u.former, p.Place)
		}
	}
	// A node that starts with one host that is new to the list may be a drill's, beside others that share the folder.
	aside := !several && u.primary == (identity{}) && len(earlier) == 0
	if u.mu.Unlock(); u.register == "" || follows || aside && len(u.registered(next.System)) > 0 {
		return
	}
	if several {
		systems = append(systems, slices.DeleteFunc(u.register.systems(), func(system string) bool { return len(u.listed(system)) == 0 })...)
	}
	slices.Sort(systems)
	for _, system := range slices.Compact(systems) {
		if system == "" {
			continue
		}
		primaries := slices.DeleteFunc(u.registered(system), func(p Appointment) bool { return p.Place == next.Place || p.Started == next.Started })
		if err := u.register.write(system, append(primaries, next), several); err != nil && several {
			u.log.Warn("cannot note the primary on disk, so a restart of the node may lead to an old one; set XDG_STATE_HOME to a folder that it may write", "error", err)
		}
	}
}

// listed is registered for this upstream's hosts. Copies of a cluster share its list.
func (u *Upstream) listed(system string) []Appointment {
	return slices.DeleteFunc(u.registered(system), func(p Appointment) bool { return !u.Lists(p.Address) })
}

// systems returns the clusters that have a list.
func (r register) systems() (all []string) {
	entries, _ := os.ReadDir(string(r)) // it may not exist yet
	for _, entry := range entries {
		if name, is := strings.CutPrefix(entry.Name(), "primaries-"); is {
			all = append(all, strings.TrimSuffix(name, ".json"))
		}
	}
	return all
}

// create returns a new file that only this user may read.
func (r register) create() (*os.File, error) {
	if err := os.MkdirAll(string(r), 0o700); err != nil {
		return nil, err
	}
	return os.CreateTemp(string(r), "")
}

func (r register) write(system string, primaries []Appointment, durably bool) error {
	sync := (*os.File).Sync
	if !durably {
		sync = func(*os.File) error { return nil }
	}
	file, err := r.create()
	if err != nil {
		return err
	}
	if err = errors.Join(json.NewEncoder(file).Encode(primaries), sync(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), r.path(system))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	folder, err := os.Open(string(r))
	if err != nil {
		return err
	}
	return errors.Join(sync(folder), folder.Close())
}
