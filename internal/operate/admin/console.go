package admin

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// maxQueryBytes is far more than any command needs.
const maxQueryBytes = 16 << 10

// Console serves one client of the console, until its connection ends.
func (a *Admin) Console(ctx context.Context, client *auth.Client) {
	c := &console{admin: a, user: client.Login.User, revoked: client.Revoked, in: wire.NewReader(client.Conn, 512, maxQueryBytes)}
	if c.upstreams = a.upstreams; client.Upstream > 0 {
		c.upstreams = a.upstreams[client.Upstream:][:1]
		c.scope = c.upstreams[0].Name
	}
	key, release := a.node.Cancels.Register(client.Minor, c.cancel)
	defer release()
	open := c.greet(key)
	defer c.setBusy(0)
	for {
		if _, err := client.Conn.Write(c.out); err != nil || !open {
			return
		}
		c.out = nil
		c.setBusy(0)
		open = c.next(ctx)
	}
}

// console is the protocol's state for one client. Its methods that return a
// bool report whether the connection stays open.
type console struct {
	admin     *Admin
	upstreams []*upstream // those that it shows and steers; the first has admitted its client
	scope     string      // that one's name, or "" in the whole node's console
	user      string
	revoked   func(context.Context) bool
	in        *wire.Reader
	out       []byte
	busy      int32 // its part of Admin.commands
	skipping  bool  // an extended query has been refused, and its Sync is awaited

	interrupt atomic.Pointer[context.CancelFunc] // ends the wait for the latest command
}

func (c *console) cancel() {
	if stop := c.interrupt.Load(); stop != nil {
		(*stop)()
	}
}

func (c *console) setBusy(commands int32) {
	c.admin.commands.Add(commands - c.busy)
	c.busy = commands
}

func (c *console) isOwnUser() bool { return c.user == c.upstreams[0].Backends.Own().User }

func (c *console) isAdmin() bool {
	admins := c.upstreams[0].cfg.Load().Users
	return slices.Contains(admins, c.user) || len(admins) == 0 && c.isOwnUser()
}

func (c *console) isViewer() bool { return slices.Contains(c.upstreams[0].cfg.Load().Viewers, c.user) }

// isRescuer reports whether the role may name the primary, since no other role may be able to log in.
func (c *console) isRescuer() bool { return c.isOwnUser() && c.upstreams[0].Backends.AwaitsOperator() }

func (c *console) mayRun(cmd *command) bool {
	return c.isAdmin() || cmd.show != nil && c.isViewer() || cmd.name == "USE" && c.isRescuer()
}

func (c *console) authorize() bool {
	if c.upstreams[0].outdated.Load() {
		c.out = wire.Fatalf("57P01", "this console is from before an upgrade, and its settings are out of date; connect again").Append(c.out)
		return false
	}
	if c.isAdmin() || c.isViewer() || c.isRescuer() {
		return true
	}
	c.admin.log.Warn("console refused", "user", c.user)
	c.out = wire.Fatalf("42501", "role %q may not use the pgcarpool console (admin-users)", c.user).Append(c.out)
	return false
}

func (c *console) greet(key cancel.Key) bool {
	if !c.authorize() {
		return false
	}
	for _, param := range [][2]string{
		{"server_version", "15.0 (pgcarpool " + c.admin.node.Version + ")"}, // clients parse the number
		{"server_encoding", "UTF8"},
		{"client_encoding", "UTF8"},
		{"standard_conforming_strings", "on"},
		{"DateStyle", "ISO, MDY"},
		{"integer_datetimes", "on"},
	} {
		c.out = wire.AppendParameterStatus(c.out, param[0], param[1])
	}
	c.out = key.Append(c.out)
	c.out = wire.AppendReadyForQuery(c.out, wire.TxIdle)
	return true
}

// next reads one message and answers it.
func (c *console) next(ctx context.Context) bool {
	typ, body, err := c.in.Next()
	c.setBusy(1)
	switch {
	case errors.Is(err, wire.ErrTooLarge):
		c.out = wire.Fatalf("54000", "a query to the console may have %d bytes at most", maxQueryBytes).Append(c.out)
		return false
	case err != nil, typ == wire.MsgTerminate:
		return false
	case !c.authorize(): // a reload may have withdrawn the right
		return false
	case typ == wire.MsgSync:
		c.skipping = false
		c.out = wire.AppendReadyForQuery(c.out, wire.TxIdle)
	case c.skipping:
	case typ == wire.MsgQuery && c.revoked(ctx):
		c.admin.log.Warn("console refused", "user", c.user)
		c.out = wire.Fatalf("28P01", "the password with which role %q opened the console is no longer valid", c.user).Append(c.out)
		return false
	case typ == wire.MsgQuery:
		if err := c.query(ctx, body); err != nil {
			c.fail(err)
		}
		c.out = wire.AppendReadyForQuery(c.out, wire.TxIdle)
	default:
		c.skipping = true
		c.fail(wire.Errorf("0A000", "the pgcarpool console takes only simple queries"))
	}
	return true
}

// query runs the commands of a Query message, up to the first that fails.
func (c *console) query(ctx context.Context, body []byte) error {
	text, err := wire.DecodeString(body)
	if err != nil {
		return err
	}
	commands, err := parse(text)
	if err != nil {
		return err
	}
	if len(commands) == 0 {
		c.out = wire.AppendEmpty(c.out, wire.MsgEmptyQueryResponse)
	}
	for _, cmd := range commands {
		if err := c.run(ctx, cmd); err != nil {
			return err
		}
	}
	return nil
}

func (c *console) run(ctx context.Context, cmd invocation) error {
	if !c.mayRun(cmd.command) {
		return wire.Errorf("42501", "role %q may not send %s to the pgcarpool console (admin-users)", c.user, cmd.name)
	} else if cmd.act != nil {
		c.admin.log.Info("console command", "user", c.user, "command", cmd.name, "table", cmd.table, "upstream", cmd.upstream, "pid", cmd.pid, "address", cmd.address)
	}
	result, err := c.spread(ctx, cmd)
	if cmd.tag() == "PAUSE" {
		c.revoked(ctx) // so that the cluster which the node may leave vouches for this console
	}
	switch c.out = append(c.out, result.Notices...); {
	case err != nil:
		return err
	case result.Error != nil:
		return result.Error
	case cmd.show != nil:
		c.out = table{result.Fields, result.Rows}.append(c.out)
	}
	c.out = wire.AppendCommandComplete(c.out, cmd.tag())
	return nil
}

func (c *console) fail(err error) {
	c.out = asReport(err).WithSeverity("ERROR").Append(c.out)
}
