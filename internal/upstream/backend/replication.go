package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
)

// Replication is the value of the startup parameter "replication".
type Replication string

// The kinds of replication.
const (
	NoReplication Replication = ""
	Physical      Replication = "true"
	Logical       Replication = "database"
)

// DialReplication logs in at the address of the last primary met, with a client's startup parameters. A physical WAL sender
// takes no query, so only its lineage is checked. The caller must find its process on the primary.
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
	return u.tryRoutes(t, h, func(h host) (*Conn, error) {
		c, err := connect(ctx, &u.target, h, t.directTLS, u.config.SessionSilence)
		if err != nil {
			return nil, err
		}
		if err = c.within(ctx, func() error { return c.logIn(t, login, params) }); err == nil {
			err = u.identifySender(ctx, c)
		}
		if err != nil {
			c.Hangup()
			return nil, err
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		u.noteReplayed(c)
		return c, nil
	})
}

// identifySender refuses a WAL sender of another cluster or timeline than the primary's.
func (u *Upstream) identifySender(ctx context.Context, c *Conn) error {
	rows, err := c.Script(ctx, "IDENTIFY_SYSTEM")
	if err != nil || len(rows) != 1 || len(rows[0]) < 2 {
		return cmp.Or(err, errShape)
	}
	c.lineage.system = rows[0][0]
	c.lineage.timeline, err = strconv.ParseUint(rows[0][1], 10, 32)
	u.mu.Lock()
	defer u.mu.Unlock()
	if !c.lineage.mayBeOf(u.lineage) || u.lineage.timeline != 0 && c.lineage.timeline != u.lineage.timeline {
		return fmt.Errorf("%w: the server at its address is of another cluster or timeline", ErrNotPrimary)
	}
	return err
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
