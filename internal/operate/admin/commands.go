package admin

import (
	"context"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// command is one thing that the console can do. It has either show or act.
type command struct {
	name  string
	takes argument
	help  string
	show  func(*Admin) (table, error)
	act   func(*console, context.Context, arguments) error
}

// argument is what may follow a command's name, as SHOW HELP spells it.
type argument string

const (
	optionalTable argument = " [table]"
	clientPID     argument = " pid"
)

// arguments hold the one that a command takes.
type arguments struct {
	table string // name or schema.name, folded and unquoted; "" if none was given
	pid   uint32
}

func commands() []command {
	return []command{
		{name: "SHOW SHAPES", show: (*Admin).showShapes, help: "Which inserts merge and how well, and why the others do not."},
		{name: "SHOW CLIENTS", show: (*Admin).showClients, help: "Connected clients."},
		{name: "SHOW POOLS", show: (*Admin).showPools, help: "Clients, backends and waiting statements of each database and role."},
		{name: "SHOW SERVERS", show: (*Admin).showServers, help: "Backends, with their process IDs in the database."},
		{name: "SHOW PINS", show: (*Admin).showPins, help: "Clients that keep a backend to themselves, and why."},
		{name: "SHOW STATS", show: (*Admin).showStats, help: "The node's metrics."},
		{name: "SHOW CONFIG", show: (*Admin).showConfig, help: "The settings in force."},
		{name: "SHOW DISABLED", show: (*Admin).showDisabled, help: "Tables for which merging is off."},
		{name: "SHOW VERSION", show: (*Admin).showVersion, help: "The version of pgcarpool."},
		{name: "SHOW HELP", show: (*Admin).showHelp, help: "This list."},
		{name: "PAUSE", act: (*console).pause, help: "Hold new statements back, and return when those under way have ended. After pause-timeout, end them."},
		{name: "RESUME", act: (*console).resume, help: "End a pause."},
		{name: "RELOAD", act: (*console).reload, help: "Read the config file, certificates, host rules and password again."},
		{name: "KILL", takes: clientPID, act: (*console).kill, help: "End the client with this pid in SHOW CLIENTS, and roll its transaction back."},
		{name: "DISABLE MERGING", takes: optionalTable, act: (*console).disable, help: "Pass inserts through, for one table or for all."},
		{name: "ENABLE MERGING", takes: optionalTable, act: (*console).enable, help: "Undo that, for one table or for all."},
	}
}

func (c *command) tag() string {
	verb, _, _ := strings.Cut(c.name, " ")
	return verb
}

func (c command) synopsis() string { return c.name + string(c.takes) }

func (c *console) pause(ctx context.Context, _ arguments) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	c.interrupt.Store(&stop)
	ended, err := c.admin.node.Backends.Pause(ctx)
	if ended > 0 {
		warning := wire.Errorf("01000", "ended the statements and transactions that had outlasted pause-timeout: %d", ended)
		c.out = warning.WithSeverity("WARNING").AppendNotice(c.out)
	}
	if err != nil && ctx.Err() != nil {
		return wire.Errorf("57014", "stopped waiting for the statements under way; the node stays paused until RESUME")
	}
	return err
}

func (c *console) resume(context.Context, arguments) error {
	c.admin.node.Backends.Resume()
	return nil
}

func (c *console) reload(context.Context, arguments) error {
	needRestart, err := c.admin.node.Reload()
	if len(needRestart) > 0 {
		warning := wire.Errorf("55P02", "these changes need a restart: %s", strings.Join(needRestart, ", "))
		c.out = warning.WithSeverity("WARNING").AppendNotice(c.out)
	}
	return err
}

// kill takes no backend's process ID, since the backend may have gone to another client by the time that is typed.
func (c *console) kill(_ context.Context, args arguments) error {
	if c.admin.node.Kill(args.pid) {
		return nil
	}
	err := wire.Errorf("42704", "this node has no client with pid %d", args.pid)
	err.Hint = "Give the pid of SHOW CLIENTS, not the backend_pid."
	return err
}

func (c *console) disable(_ context.Context, args arguments) error {
	c.admin.switchMerging(func(disabled []string) []string { return append(without(disabled, args.table), args.table) })
	return nil
}

func (c *console) enable(_ context.Context, args arguments) (err error) {
	table, configured := args.table, c.admin.cfg.Load().MergingOff()
	c.admin.switchMerging(func(disabled []string) []string {
		switch {
		case table == "":
			return nil
		case slices.Contains(disabled, ""):
			err = wire.Errorf("55000", "merging is off for all tables; turn it on by ENABLE MERGING alone")
		case slices.Contains(disabled, table):
			return without(disabled, table)
		case slices.Contains(configured, table), slices.Contains(configured, ""):
			err = wire.Errorf("55000", "the setting no-merge turns merging off for %q; change it, and RELOAD", table)
		default:
			err = wire.Errorf("42704", "SHOW DISABLED does not list %q", table)
		}
		return disabled
	})
	return err
}

func without(tables []string, table string) []string {
	return slices.DeleteFunc(tables, func(other string) bool { return other == table })
}
