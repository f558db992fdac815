package admin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/operate/upgrade"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// After an upgrade a node is several processes. A command runs in each, and the console that took it joins their outcomes.

const (
	consoleTopic = "console"
	newestTopic  = "newest" // a process that lacks it runs nothing
	orphansTopic = "orphans"
	showLimit    = 10 * time.Second // a stuck process does not hide the others for longer
)

// reach says whose outcomes count for a command.
type reach uint8

const (
	everyProcess  reach = iota // it fails if any one does; a SHOW only warns of an older one
	anyProcess                 // it succeeds if any one does
	newestProcess              // another's failure is a warning
	thisProcess                // it runs in no other
	newestAlone                // it runs only in the newest, which has all the upstreams
)

// order is a command on its way to a process.
type order struct {
	Text     []byte
	Upstream string // whose console took it; "" for the whole node's
}

// outcome is what a command came to in one process.
type outcome struct {
	Fields  []wire.Field
	Rows    [][][]byte
	Notices []byte
	Error   *wire.Error
	Absent  bool // the process lacks the console's upstream
}

// obey runs an order. The console that took it has checked its client's rights.
func (a *Admin) obey(ctx context.Context, o order) (result outcome, _ error) {
	c := &console{admin: a, upstreams: named(a.upstreams, o.Upstream), scope: o.Upstream}
	commands, err := parse(o.Text)
	if err != nil || len(c.upstreams) == 0 || commands[0].reach == newestAlone && a.node.Follows() { // this process may be older than the command, or the upstream
		return outcome{Absent: true}, err
	}
	err = a.place.Run(func() { result = c.perform(ctx, commands[0]) })
	result.Notices = c.out
	return result, err
}

func (c *console) perform(ctx context.Context, cmd invocation) outcome {
	if cmd.show == nil {
		return outcome{Error: asReport(cmd.act(c, ctx, cmd.arguments))}
	}
	t, err := cmd.show(c, ctx)
	return outcome{Fields: t.fields, Rows: t.rows, Error: asReport(err)}
}

func asReport(err error) *wire.Error {
	report, ok := errors.AsType[*wire.Error](err)
	if !ok && err != nil {
		report = wire.Errorf("55000", "%v", err)
	}
	return report
}

// spread runs a command wherever it is meant to.
func (c *console) spread(ctx context.Context, cmd invocation) (outcome, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if cmd.name != "UPGRADE" {
		c.interrupt.Store(&stop)
	}
	if cmd.reach == thisProcess || cmd.reach == newestAlone && !c.admin.node.Follows() {
		return c.perform(ctx, cmd), nil
	}
	switch cmd.name {
	case "PAUSE":
		return c.spreadPause(ctx, cmd)
	case "RESUME":
		if c.admin.node.Mixed() { // such a process makes no check of its own
			sideBySide(named(c.upstreams, cmd.upstream), Backends.Confirm)
		}
	}
	return c.ask(ctx, cmd)
}

// spreadPause repeats a pause during which a process has ended, since its statements may still be running.
func (c *console) spreadPause(ctx context.Context, cmd invocation) (result outcome, err error) {
	for process := c.admin.node.Process; ; {
		losses, notices := process.Losses(), result.Notices
		result, err = c.ask(ctx, cmd)
		if result.Notices = append(notices, result.Notices...); err != nil || result.Error != nil {
			return result, err
		}
		if err := process.CallRoll(ctx, orphansTopic); err != nil && ctx.Err() != nil {
			return result, cmd.interruption()
		} else if err != nil || process.Losses() == losses {
			return result, err
		}
	}
}

// watchProcesses notices the end of another process soon, so that a later pause does not suspect statements that have begun since.
func (a *Admin) watchProcesses(ctx context.Context) {
	isOther := func(pid int) bool { return pid != os.Getpid() }
	for tick := time.Tick(rollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if slices.ContainsFunc(a.node.Process.Known(), isOther) {
			brief, cancel := context.WithTimeout(ctx, rollInterval)
			_ = a.node.Process.CallRoll(brief, orphansTopic) // the next call, or a pause's, makes up for it
			cancel()
		}
	}
}

const rollInterval = 500 * time.Millisecond

func (a *Admin) suspectOrphans(context.Context, any) (any, error) {
	sideBySide(a.upstreams, Backends.SuspectOrphans)
	return nil, nil
}

// Result is what an Order came to in one process.
type Result struct {
	Failed bool
	Rows   []map[string]string
}

// Order runs a command in the node's other processes, and returns their results by process ID.
func (a *Admin) Order(ctx context.Context, command string) (map[int]Result, error) {
	answers, err := upgrade.Ask[outcome](ctx, a.node.Process, upgrade.Question{Topic: consoleTopic, Others: true}, order{Text: []byte(command)})
	results := map[int]Result{}
	for _, one := range answers {
		result := Result{Failed: one.Failure != "" || one.Reply.Error != nil}
		for _, values := range one.Reply.Rows {
			row := map[string]string{}
			for i, field := range one.Reply.Fields {
				row[field.Name] = string(values[i])
			}
			result.Rows = append(result.Rows, row)
		}
		results[one.PID] = result
	}
	return results, err
}

func (c *console) ask(ctx context.Context, cmd invocation) (outcome, error) {
	question := upgrade.Question{Topic: consoleTopic, Steers: cmd.act != nil}
	if cmd.reach == newestAlone {
		question.Topic = newestTopic
	}
	if cmd.show != nil {
		question.Within = showLimit
	}
	answers, err := upgrade.Ask[outcome](ctx, c.admin.node.Process, question, order{cmd.text, c.scope})
	switch {
	case ctx.Err() != nil && (len(answers) == 0 || answers[0].Reply.Error != nil):
		return outcome{}, cmd.interruption()
	case len(answers) == 0:
		return outcome{}, errors.Join(err, errors.New("the node is shutting down"))
	}
	if cmd.reach == newestAlone {
		if answers = answers[:1]; answers[0].Reply.Absent || answers[0].Failure != "" {
			return outcome{}, errors.New("the node has been upgraded; send the command on a new connection")
		}
	}
	return join(cmd.command, answers), nil
}

func (c *command) interruption() error {
	if c.name == "PAUSE" {
		return wire.Errorf("57014", "stopped waiting for the statements under way; the node stays paused until RESUME")
	}
	return wire.Errorf("57014", "canceling statement due to user request")
}

// join takes the newest process's answer first.
func join(cmd *command, answers []upgrade.Answer[outcome]) (all outcome) {
	var rows table
	for i, a := range answers {
		one := a.Reply
		if a.Failure != "" {
			one.Error = wire.Errorf("55000", "%s", a.Failure)
		}
		if i > 0 && (one.Absent || cmd.takes == optionalUpstream && one.Error != nil && one.Error.Code == "42704") { // it is older than that upstream
			continue
		}
		counts := i == 0 || cmd.reach != newestProcess
		if counts {
			all.Notices = append(all.Notices, one.Notices...)
		}
		switch {
		case i == 0, cmd.reach == anyProcess && one.Error == nil, cmd.reach == everyProcess && cmd.act != nil && all.Error == nil:
			all.Error = one.Error
		case one.Error != nil && (cmd.reach != anyProcess || a.Failure != ""):
			warning := wire.Errorf("01000", "the older process %d: %s", a.PID, one.Error.Message)
			all.Notices = warning.WithSeverity("WARNING").AppendNotice(all.Notices)
		}
		if part := (table{one.Fields, one.Rows}); counts && part.fields != nil {
			if len(answers) > 1 && cmd.reach == everyProcess {
				part.addColumn("process", fmt.Sprint(a.PID))
			}
			rows.addRows(part)
		}
	}
	all.Fields, all.Rows = rows.fields, rows.rows
	return all
}

// addRows goes by the columns' names, since another version may have other columns.
func (t *table) addRows(other table) {
	if t.fields == nil {
		*t = other
		return
	}
	for _, row := range other.rows {
		values := make([][]byte, len(t.fields))
		for i, field := range t.fields {
			if j := slices.Index(other.fields, field); j >= 0 {
				values[i] = row[j]
			}
		}
		t.rows = append(t.rows, values)
	}
}

// finishUpgrade and upgrade concern the clients of all upstreams.
func (c *console) finishUpgrade(context.Context, arguments) error {
	if c.scope != "" {
		return errWholeNode
	}
	c.admin.node.Process.Dismiss()
	return nil
}

func (c *console) upgrade(ctx context.Context, _ arguments) error {
	if c.scope != "" {
		return errWholeNode
	}
	defer c.admin.node.Settle(ctx)
	return c.admin.node.Process.Upgrade()
}

var errWholeNode = wire.Errorf("42501", "only the whole node's console takes this command")
