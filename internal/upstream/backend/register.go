package backend

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/conninfo"
)

// An old primary that has come back looks like a true one whose standby is down. So that a restart of the node does not
// lead back to it, a file for each cluster lists the primaries that the node has used, with the latest last.

// register is the folder of those files. The zero register keeps nothing.
type register string

var errOutdated = fmt.Errorf("this node had left it for another before its restart; if it is the primary after all, %w", ErrNeedsPause)

// KeepRegister must come before the first dial.
func (u *Upstream) KeepRegister() { u.register = register(StateFolder()) }

// StateFolder returns where a node keeps its files.
func StateFolder() string {
	base := os.Getenv("XDG_STATE_HOME")
	if base == "" {
		base = conninfo.InHome(".local/state")
	}
	return filepath.Join(base, "pgcarpool")
}

func (r register) path(system string) string {
	return filepath.Join(string(r), "primaries-"+url.PathEscape(system)+".json")
}

// entry is one primary in such a list.
type entry struct {
	Appointment
	Turn     uint64 `json:",omitempty"` // orders the entries of all lists; an older version wrote none
	Since    uint64 `json:",omitempty"` // an earlier turn, since which nodes have only started there again
	First    bool   `json:",omitempty"` // only nodes that list no earlier primary have started there, and none has moved there
	Back     bool   `json:",omitempty"` // a node has gone back there from another of its hosts
	Outlived uint64 `json:",omitempty"` // a node still used it after this turn
	Seal     lots   `json:",omitzero"`
}

// registered returns a cluster's list. One that cannot be read is as none.
func (u *Upstream) registered(system string) (primaries []entry) {
	if u.register == "" || system == "" {
		return nil
	}
	text, err := os.ReadFile(u.register.path(system))
	if err == nil {
		err = json.Unmarshal(text, &primaries)
	}
	if err == nil {
		return primaries
	} else if !errors.Is(err, fs.ErrNotExist) && len(u.target.Load().hosts) > 1 && u.Generation() == 0 {
		u.log.Warn("cannot read which primaries this node has used", "error", err)
	}
	return nil
}

// entries returns those of all lists, with the latest last. Of those with no turn, only one list's have an order.
func (u *Upstream) entries(system string) (all []entry) {
	for _, other := range u.register.systems() {
		all = append(all, slices.DeleteFunc(u.registered(other), func(e entry) bool { return e.Turn == 0 && other != system })...)
	}
	slices.SortStableFunc(all, func(a, b entry) int { return cmp.Compare(a.Turn, b.Turn) })
	return all
}

func (e entry) is(a Appointment) bool { return e.Place == a.Place || e.Started == a.Started }

// followers returns the primaries that were used after a: those promoted since, under whatever address, and those at the other hosts.
// If a is not known to have been left, they are the used ones of its timeline.
// Unless all are wanted, an unlisted one that a has outlived is left out, though nodes have started there again.
func (u *Upstream) followers(a Appointment, all bool) (later []entry, left bool) {
	var outlived uint64
	for _, e := range u.entries(a.System) {
		switch {
		case e.is(a):
			later, left, outlived = nil, true, e.Outlived
		case e.Turn <= outlived && u.mayBeOutlived(e), !all && e.Since != 0 && e.Since <= outlived && !u.Lists(e.Address):
		case a.lineage().succeeds(e.lineage()) && !e.Back:
		case e.Address == a.Address:
			later = nil
		case e.lineage().succeeds(a.lineage()):
			later, left = append(later, e), true
		case u.Lists(e.Address) && (left || e.lineage() == a.lineage()):
			later = append(later, e)
		}
	}
	return later, left && len(later) > 0
}

// outdated reports whether a node that has met no primary since its start had left c's server before that, or used its rival.
// If all other hosts say that they take no writes, the operator has gone back.
func (u *Upstream) outdated(c *Conn, answers []answer) bool {
	later, left := u.followers(c.appointment(), false)
	return len(later) > 0 && slices.ContainsFunc(answers, func(a answer) bool {
		return left && !c.sealed && !a.tells() || a.conn != nil && later[len(later)-1].is(a.conn.appointment()) && a.conn.server.started != c.server.started
	})
}

// enter notes a new primary. At the first, the lists fill the node's memory of those that it has left.
func (u *Upstream) enter(next Appointment) {
	earlier := u.entries(next.System)
	u.mu.Lock()
	moves := u.primary != identity{} && u.place() != next.Place
	for _, e := range earlier {
		if u.primary == (identity{}) && u.Lists(e.Address) && e.Address != next.Address && e.Started != next.Started {
			u.former, moves = append(u.former, e.Place), true
		}
	}
	u.mu.Unlock()
	u.note(next, moves)
}

// Reassert notes that the primary still works, though other nodes that share the folder have gone elsewhere, as for a drill.
func (u *Upstream) Reassert() {
	u.mu.Lock()
	present := Appointment{u.place(), u.primary.started}
	u.mu.Unlock()
	t := u.target.Load()
	h, listed := t.hostAt(present.Address)
	later, left := u.followers(present, true)
	if !listed || !left || !slices.ContainsFunc(later, u.mayBeOutlived) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), u.config.ConnectTimeout)
	defer cancel()
	c, err := u.dialHost(ctx, t, h, t.own, Own, settings.Set{})
	if err != nil {
		return
	}
	if c.Quit(); u.knows(c) {
		u.amend(present, func(e *entry) { e.Outlived = later[len(later)-1].Turn })
	}
}

// mayBeOutlived is false for a move to one of this node's hosts.
func (u *Upstream) mayBeOutlived(e entry) bool {
	return e.Turn != 0 && (e.First || !u.Lists(e.Address))
}

// note puts a primary at the end of its cluster's list.
func (u *Upstream) note(a Appointment, moved bool) {
	u.mu.Lock()
	follows := u.appointed != nil
	if u.mu.Unlock(); u.register == "" || follows || a.System == "" {
		return
	}
	defer u.register.lock()()
	later, _ := u.followers(a, false)
	next := entry{Appointment: a, Turn: 1, First: !moved, Back: slices.ContainsFunc(later, func(e entry) bool { return u.Lists(e.Address) })}
	several, news := len(u.target.Load().hosts) > 1, false // a node with one host waits for the disk only if there is something to lose
	for _, e := range u.entries(a.System) {
		if next.Turn, news = e.Turn+1, news || !e.is(a); e.is(a) {
			next.First, next.Back = next.First && e.First, next.Back || e.Back && len(later) == 0
			next.Since, next.Outlived = cmp.Or(e.Since, e.Turn), e.Outlived
		}
	}
	if moved {
		next.Since = 0
	}
	primaries := slices.DeleteFunc(u.registered(a.System), func(e entry) bool { return e.is(a) })
	if err := u.register.write(a.System, append(primaries, next), several || news); err != nil && several {
		u.log.Warn("cannot note the primary on disk, so a restart of the node may lead to an old one; set XDG_STATE_HOME to a folder that it may write", "error", err)
	}
}

// amend changes a primary's entry, and leaves the order alone.
func (u *Upstream) amend(a Appointment, change func(*entry)) {
	defer u.register.lock()()
	primaries := u.registered(a.System)
	if i := slices.IndexFunc(primaries, func(e entry) bool { return e.Started == a.Started }); i >= 0 {
		change(&primaries[i])
		_ = u.register.write(a.System, primaries, true) // without it, a restart may need a pause
	}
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

// lock keeps other writers out, if the folder allows. It does not wait long for one that may have been stopped.
func (r register) lock() (unlock func()) {
	const tries, pause = 200, 5 * time.Millisecond
	folder, err := os.Open(string(r))
	for n := 0; err == nil && n < tries && errors.Is(syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK); n++ {
		time.Sleep(pause)
	}
	return func() { _ = folder.Close() } // it may be nil
}

// create returns a new file that only this user may read.
func (r register) create() (*os.File, error) {
	if err := os.MkdirAll(string(r), 0o700); err != nil {
		return nil, err
	}
	return os.CreateTemp(string(r), "")
}

func (r register) write(system string, primaries []entry, durably bool) error {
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
