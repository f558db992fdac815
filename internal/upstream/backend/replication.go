package backend

import (
	"cmp"
	"context"
	"errors"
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

// DialSender logs in at the address of the last primary met, with a client's startup parameters. A physical WAL sender
// takes no query, so vet gets only its cluster and timeline. The caller must find its process on the primary.
func (d *Dialer) DialSender(ctx context.Context, login Login, kind Replication, startup map[string]string, vet func(system string, timeline uint64) error) (*Conn, error) {
	t := d.target.Load()
	h, ok := t.hostAt(d.Primary())
	if !ok {
		return nil, errors.New("no primary has been found")
	}
	ctx, cancel := context.WithTimeout(ctx, d.config.ConnectTimeout)
	defer cancel()
	params := map[string]string{}
	if kind == Logical {
		maps.Copy(params, socketCheck)
	}
	maps.Copy(params, startup)
	params["user"], params["database"], params["replication"] = login.User, login.Database, string(kind)
	return d.tryRoutes(t, h, func(h host) (*Conn, error) {
		c, err := connect(ctx, &d.target, h, t.directTLS, d.config.SessionSilence)
		if err != nil {
			return nil, err
		}
		if err = c.within(ctx, func() error { return c.logIn(t, login, params) }); err == nil {
			err = c.identifySender(ctx, vet)
		}
		if err != nil {
			c.Hangup()
			return nil, err
		}
		d.noteReplayed(c)
		return c, nil
	})
}

func (c *Conn) identifySender(ctx context.Context, vet func(system string, timeline uint64) error) error {
	rows, err := c.Script(ctx, "IDENTIFY_SYSTEM")
	if err != nil || len(rows) != 1 || len(rows[0]) < 2 {
		return cmp.Or(err, ErrShape)
	}
	timeline, err := strconv.ParseUint(rows[0][1], 10, 32)
	return cmp.Or(err, vet(rows[0][0], timeline))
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
