package main

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// follows reports whether a newer process directs this one.
func (n *node) follows() bool {
	n.following.Lock()
	defer n.following.Unlock()
	return n.newest > n.term.Load()
}

// follow obeys a directive, unless a later leader has overtaken its sender.
func (n *node) follow(_ context.Context, d directive) (obeyed bool, _ error) {
	n.following.Lock()
	defer n.following.Unlock()
	if d.Term < n.newest {
		return false, nil
	}
	n.newest = d.Term
	n.process.Meet(d.Kin...)
	if d.Upstream == "" {
		n.followRoutes(d.Routes)
		n.followSettings()
	}
	for _, u := range n.upstreams {
		if u.name == d.Upstream {
			n.followPrimary(u, d.Appointment)
		}
	}
	return true, nil
}

func anyDatabase(string) bool { return true }

// followRoutes ends the clients whose names may lead elsewhere now.
func (n *node) followRoutes(next config.Routes) {
	own := n.cfg.Load().Routes()
	diverted := own.Diverted(next)
	for _, u := range n.upstreams {
		if !own.Keeps(next, u.name) {
			n.behind = true
			n.admin.Outdate(u.name)
			u.pool.Bar(anyDatabase)
		} else if len(diverted) > 0 {
			n.behind = true
			u.pool.Bar(func(database string) bool { return diverted[config.Destination{Upstream: u.name, Database: database}] })
		}
	}
}

func (n *node) followSettings() {
	needRestart, err := n.reloadAlone()
	if n.behind = n.behind || len(needRestart) > 0; err != nil {
		n.resign()
	}
}

func (n *node) followPrimary(u *upstream, a backend.Appointment) {
	if !u.pool.Follow(a) || a.Address == "" || u.hosts.Lists(a.Address) {
		return
	}
	if n.followSettings(); !u.hosts.Lists(a.Address) { // the leader may be in the middle of a reload
		u.pool.Bar(anyDatabase)
		n.resign()
	}
}

// resign drains this process. What a pause holds back is refused, even if RESUME comes first.
func (n *node) resign() {
	n.log.Warn("an older process ends its clients, since it cannot take the newest one's settings")
	n.behind = true
	n.admin.Outdate("")
	for _, u := range n.upstreams {
		u.pool.Drain()
	}
	go n.process.Dismiss() // which may have to wait for a takeLead
}
