package backend

import (
	"context"
	"errors"
	"maps"
)

// Replication is the value of the startup parameter "replication".
type Replication string

// The kinds of replication.
const (
	NoReplication Replication = ""
	Physical      Replication = "true"
	Logical       Replication = "database"
)

// DialReplication logs in to the last primary met, with a client's startup parameters.
// It runs no query, since a physical WAL sender takes none.
func (u *Upstream) DialReplication(ctx context.Context, login Login, kind Replication, startup map[string]string) (*Conn, error) {
	t := u.target.Load()
	h, ok := t.hostAt(u.Primary())
	if !ok {
		return nil, errors.New("no primary has been found")
	}
	ctx, cancel := context.WithTimeout(ctx, u.config.ConnectTimeout)
	defer cancel()
	params := map[string]string{}
	if kind == Logical {
		maps.Copy(params, socketCheck)
	}
	maps.Copy(params, startup)
	params["user"], params["database"], params["replication"] = login.User, login.Database, string(kind)
	return h.tryRoutes(func(h host) (*Conn, error) {
		c, err := connect(ctx, &u.target, h, t.directTLS, u.config.SessionSilence)
		if err != nil {
			return nil, err
		}
		if err := c.within(ctx, func() error { return c.logIn(t, login, params) }); err != nil {
			c.Hangup()
			return nil, err
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		u.noteReplayed(c)
		return c, nil
	})
}

func (t *target) hostAt(address string) (host, bool) {
	for _, h := range t.hosts {
		if h.address == address {
			return h, true
		}
	}
	return host{}, false
}

// CloseWrite tells the server that nothing more will be sent.
func (c *Conn) CloseWrite() {
	_ = c.raw.CloseWrite() // fails only if c is closed
}
