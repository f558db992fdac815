package main

import (
	"context"
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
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
		n.followRoutes(config.RoutesOf(d.Settings))
		if !d.Unread {
			n.followSettings(d.File)
		}
		n.behind = false
		for name, value := range n.cfg.Load().Values() {
			theirs, known := d.Settings[name]
			n.behind = n.behind || known && theirs != value
		}
	}
	for _, u := range n.upstreams {
		if u.name == d.Upstream {
			n.followPrimary(u, d.Appointment)
		}
	}
	return true, nil
}

func anyDatabase(string) bool { return true }

// followRoutes ends the clients whose names lead elsewhere now. Those of an alias share their backends with others, who stay.
func (n *node) followRoutes(next config.Routes) {
	defer n.followed.Store(&next)
	own, moved := n.cfg.Load().Routes(), map[config.Destination]bool{}
	for _, name := range own.Diverted(next) {
		if n.partial = true; n.aliases[name] != nil {
			n.aliases[name].divert()
			defer n.aliases[name].await()
		} else {
			moved[own.Of(name)] = true
		}
	}
	for _, u := range n.upstreams {
		if !own.Keeps(next, u.name) {
			n.disown(u)
			u.pool.Bar(anyDatabase)
		} else if len(moved) > 0 {
			u.pool.Bar(func(database string) bool { return moved[config.Destination{Upstream: u.name, Database: database}] })
		}
	}
}

// hasFollowed reports whether followRoutes has dealt with all that some settings change of an upstream's routes.
func (n *node) hasFollowed(next *config.Config, upstream string) bool {
	led := n.followed.Load()
	return led != nil && led.Keeps(next.Routes(), upstream) && len(led.Diverted(next.Routes())) == 0
}

// followSettings drains each upstream whose settings it cannot take, or else the whole process.
func (n *node) followSettings(text []byte) {
	_, err := n.reloadAlone(&leaders{text, func(u *upstream, err error) {
		if _, ofLimits := errors.AsType[tooLow](err); ofLimits { // the node's limits are the leader's anyway
			return
		}
		u.log.Warn("an older process ends an upstream's clients, since it cannot take the newest one's settings", "error", err)
		n.disown(u)
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), n.cfg.Load().Server.DrainTimeout)
			defer cancel()
			_ = u.sessions.Drain(ctx) // the rest are cut off
			u.pool.Bar(anyDatabase)
		}()
	}})
	if err != nil {
		n.log.Warn("an older process ends its clients, since it cannot read the newest one's settings")
		for _, u := range n.upstreams {
			n.disown(u)
		}
		go n.process.Dismiss() // which may have to wait for a takeLead
	}
}

func (n *node) followPrimary(u *upstream, a primary.Appointment) {
	if !u.pool.Follow(a) || a.Address == "" || u.hosts.Lists(a.Address) {
		return
	}
	if n.followSettings(nil); !u.hosts.Lists(a.Address) { // the leader may be in the middle of a reload
		n.disown(u)
		u.pool.Bar(anyDatabase)
	}
}

// disown goes before the end of an upstream's clients. What a pause holds back is refused, even if RESUME comes first.
func (n *node) disown(u *upstream) {
	n.partial = true
	n.admin.Outdate(u.name)
	u.pool.Drain()
}
