package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// nodeFaults concern all of a node's upstreams. Any other but side concerns only the default one, and its standby.
const nodeFaults = "kill,drain,pause,console,upgrade,finish,successor,misfit,reload,evict,panic"

// A console keeps its first error, and then does nothing.
type console struct {
	conn *pgconn.PgConn
	err  error
}

func ownLogin() string { return either(*ordinary, "pgcarpool:secret", "postgres") }

func (n *node) console() *console {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := pgconn.Connect(ctx, "postgres://"+ownLogin()+"@"+address(n.port)+"/pgcarpool?sslmode=disable")
	return &console{conn, err}
}

func (c *console) run(command string) *pgconn.Result {
	if c.err == nil {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		var results []*pgconn.Result
		if results, c.err = c.conn.Exec(ctx, command).ReadAll(); c.err == nil {
			return results[0]
		}
		c.err = fmt.Errorf("%s: %w", command, c.err)
	}
	return &pgconn.Result{}
}

// close notes an error, which breaks the promise if the fault was alone.
func (c *console) close(f *fault, promise string) {
	if c.conn != nil {
		c.conn.Close(context.Background())
	}
	if f.Judged = promise; c.err != nil {
		f.Error = c.err.Error()
	}
}

// hold records the window between a command and its opposite. That is sent until the node has taken it.
func (in *injector) hold(f *fault, node int, command, opposite, upstream string, meanwhile func()) {
	n := in.nodes[node]
	n.steering.Lock()
	defer n.steering.Unlock()
	process, c := n.process.Load(), n.console()
	began := now()
	if c.run(command); now()-began >= 5*time.Second && strings.HasPrefix(command, "PAUSE") {
		f.Overdue = append(f.Overdue, node)
	}
	w := window{Command: strings.Fields(command)[0], Upstream: upstream, Node: node, From: now()}
	taken := c.err == nil
	meanwhile()
	if w.To = now(); taken && n.process.Load() == process {
		in.recordLock.Lock()
		in.record.Windows = append(in.record.Windows, w)
		in.recordLock.Unlock()
	}
	if opposite == "RESUME" || opposite == "RESUME default" {
		defer in.noteResume(node)()
	}
	c.run(opposite)
	c.close(f, "P100")
	for end := now() + patience; c.err != nil && now() < end && len(n.exit) == 0; time.Sleep(50 * time.Millisecond) {
		c = n.console()
		c.run(opposite)
		c.close(&fault{}, "")
	}
}

// A resume is the time in which a plain RESUME may have reached a node. That frees it from PAUSE ALL NODES too.
type resume struct {
	node     int
	from, to time.Duration
}

func (in *injector) noteResume(node int) (done func()) {
	in.recordLock.Lock()
	defer in.recordLock.Unlock()
	r := &resume{node, now(), math.MaxInt64}
	in.resumes = append(in.resumes, r)
	return func() {
		in.recordLock.Lock()
		defer in.recordLock.Unlock()
		r.to = now()
	}
}

// noteOrder records for how long each node has been held by a PAUSE ALL NODES that was sent at began, and answered at from.
func (in *injector) noteOrder(f *fault, began, from time.Duration) {
	in.recordLock.Lock()
	defer in.recordLock.Unlock()
	for node := range in.nodes {
		w := window{"PAUSE ALL", "*", node, from, now()}
		if i := slices.IndexFunc(in.resumes, func(r *resume) bool { return r.node == node && r.to > began }); i >= 0 {
			if w.To = in.resumes[i].from; f.Name != "pause-all" {
				f.Freed = append(f.Freed, node)
			}
		}
		if w.From < w.To {
			in.record.Windows = append(in.record.Windows, w)
		}
	}
}

// members returns the node's live processes, the oldest first.
func (n *node) members() (pids []int) {
	first := fmt.Sprint(n.process.Load().Pid)
	output, _ := exec.Command("ps", "-e", "--sort=start_time", "-o", "pid=,pgid=,stat=").Output()
	for line := range strings.Lines(string(output)) {
		if words := strings.Fields(line); words[1] == first && words[2][0] != 'Z' {
			pids = append(pids, number(words[0]))
		}
	}
	return pids
}

// upgrade starts a further process, by signal or by the console.
func (n *node) upgrade(f *fault, random *rand.Rand) {
	if n.install(random.IntN(4) == 0); random.IntN(4) == 0 && n.answers("/healthz") {
		n.signal(syscall.SIGUSR2)
		time.Sleep(300 * time.Millisecond)
		return
	}
	c := n.console()
	c.run("UPGRADE")
	c.close(f, "P152")
}

func (in *injector) steer(f *fault, random *rand.Rand, span time.Duration) {
	n := in.nodes[f.Node]
	rest := func() { time.Sleep(span / 4) }
	switch f.Name {
	case "console": // it excuses nothing
		meanwhile := rest
		if f.Detail = pick(random, "PAUSE", "PAUSE", "DISABLE MERGING", "RELOAD"); random.IntN(3) == 0 && strings.Contains(*faults, "upgrade") {
			meanwhile = func() { n.upgrade(&fault{}, random); rest() }
		}
		in.hold(f, f.Node, f.Detail, map[string]string{"PAUSE": "RESUME", "DISABLE MERGING": "ENABLE MERGING", "RELOAD": "RELOAD"}[f.Detail], "*", meanwhile)
	case "upgrade": // nor does this
		n.upgrade(f, random)
	case "finish":
		n.upgrade(f, random)
		rest()
		c := n.console()
		c.run("FINISH UPGRADE")
		c.close(f, "P152")
		until(func() bool { // the fault lasts as long as the drain. A further upgrade may keep it from showing.
			c := n.console()
			defer c.close(&fault{}, "")
			return len(c.run("SHOW VERSION").Rows) < 2 || now() > f.From+span+15*time.Second
		})
	case "successor":
		n.killSuccessor(f, random, rest)
	case "misfit": // an upgrade and a reload that must fail, and change nothing
		n.Lock()
		defer n.Unlock()
		n.configure("no-such-setting = 1")
		defer n.configure("")
		for _, command := range []string{"UPGRADE", "RELOAD"} {
			c := n.console()
			if c.run(command); c.err == nil {
				f.Failed, f.Detail = either(command == "UPGRADE", "P153", "P102"), command+" took a bad file"
			}
			c.close(&fault{}, "")
		}
		f.Judged = "P153"
	case "reload":
		n.Lock()
		defer n.Unlock()
		f.Detail = pick(random, "max-backends = 48", "max-backends = 80", `no-merge = ["*"]`, `no-merge = ["outbox", "task", "log"]`,
			"max-role-backends = 16", "busy-backends = 4", `backend-idle = "50ms"`, "# the hosts change places")
		for _, line := range []string{f.Detail, ""} {
			if n.configure(line); random.IntN(2) == 0 && n.answers("/healthz") {
				n.signal(syscall.SIGHUP)
			} else {
				c := n.console()
				c.run("RELOAD")
				c.close(f, "P102")
			}
			time.Sleep(span / 2)
		}
	case "evict":
		n.evict(f, random)
	}
}

// killSuccessor ends a process that is not the first. With no older one that has clients, the node ends.
func (n *node) killSuccessor(f *fault, random *rand.Rand, rest func()) {
	n.Lock()
	defer n.Unlock()
	n.upgrade(f, random)
	rest()
	if pids := n.members(); len(pids) > 1 {
		kill(pick(random, pids[len(pids)-1], pick(random, pids[1:]...)), syscall.SIGKILL)
	}
	if time.Sleep(time.Second); !n.answers("/healthz") && until(func() bool { return len(n.exit) > 0 || n.answers("/healthz") }) && len(n.exit) > 0 {
		f.Detail = fmt.Sprint("the node ended: ", <-n.exit)
		n.start()
	}
}

// evict ends a quarter of its clients.
func (n *node) evict(f *fault, random *rand.Rand) {
	c := n.console()
	clients := c.run("SHOW CLIENTS")
	at := slices.IndexFunc(clients.FieldDescriptions, func(d pgconn.FieldDescription) bool { return d.Name == "pid" })
	for _, row := range clients.Rows {
		if c.err == nil && random.IntN(4) == 0 && number(string(row[at])) != int(c.conn.PID()) {
			f.Victims = append(f.Victims, uint32(number(string(row[at]))))
			c.run("KILL " + string(row[at]))
			if _, answered := c.err.(interface{ Unwrap() error }); answered && !c.conn.IsClosed() { // it may have left
				c.err = nil
			}
		}
	}
	c.close(f, "P156")
}

// configure writes the node's file, with one more line.
func (n *node) configure(line string) {
	hosts := slices.Clone(n.hosts)
	if strings.HasPrefix(line, "#") {
		slices.Reverse(hosts)
	}
	upstream := func(hosts ...string) string {
		return fmt.Sprintf("upstream = \"postgres://%s@%s/postgres?sslmode=%s\"\n", ownLogin(), strings.Join(hosts, ","), sslMode())
	}
	text := line + "\n" + either(*ordinary, "auth-query = \"SELECT pgcarpool.stored_password($1)\"\n", "") + upstream(hosts...)
	if *upstreams {
		text += "[upstreams.side]\ndatabases = [\"side=postgres\"]\n" + upstream(address(*basePort+sideServer)) +
			"[upstreams.reads]\ndatabases = [\"reads=postgres\"]\nstandby = true\n" + upstream(hosts...)
	}
	try(os.WriteFile(n.file+".new", []byte(text), 0o644))
	try(os.Rename(n.file+".new", n.file))
}

// bounce restarts the primary while all nodes are paused.
func (in *injector) bounce(f *fault, node int) {
	if node == len(in.nodes) {
		try(in.control(in.primary.Load(), "stop", "-m", "fast"))
		in.startServer(in.primary.Load())
		return
	}
	name := either(*upstreams, " default", "")
	in.hold(f, node, "PAUSE"+name, "RESUME"+name, "", func() { in.bounce(f, node+1) })
}

// use does what an operator does when a node asks.
func (in *injector) use(n *node) {
	c := n.console()
	c.run(fmt.Sprintf("USE %q", n.hosts[in.primary.Load()]))
	c.close(&fault{}, "")
	log.Printf("%6.2f s: USE for the node on port %d: %v", now().Seconds(), n.port, c.err)
}

// pauseAll holds all nodes by one order. Meanwhile the primary may restart or hand over.
func (in *injector) pauseAll(f *fault, random *rand.Rand, span time.Duration) {
	in.awaitStandby()
	time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond) // so that other faults come first
	c, began := pick(random, in.nodes...).console(), now()
	if c.run("PAUSE ALL NODES"); now()-began >= 5*time.Second {
		f.Overdue = []int{0, 1, 2}
	}
	from, old, taken := now(), in.primary.Load(), c.err == nil
	if c.close(f, "P193"); !taken {
		f.Name = "pause-all" // so nothing is done to the servers
	}
	switch f.Name {
	case "restart-all":
		try(in.control(old, "stop", "-m", "fast"))
		in.startServer(old)
	case "switchover":
		if f.Detail = pick(random, "stopped", "read-only"); f.Detail == "read-only" && *standbys == 1 {
			try(os.WriteFile(in.data(old)+"/postgresql.auto.conf", []byte("default_transaction_read_only = on\n"), 0))
			try(in.control(old, "reload"))
			in.attempt("BEGIN READ WRITE; SELECT pg_logical_emit_message(true, 'campaign', ''); COMMIT") // a standby then has all
			in.promote()
			defer in.makeStandby(old) // the nodes go on beside it
			defer func() { _ = in.control(old, "stop", "-m", "immediate") }()
			defer time.Sleep(span / 4)
			break
		}
		try(in.control(old, "stop", "-m", "fast"))
		in.promote()
		in.makeStandby(old)
	}
	time.Sleep(time.Second + span/2)
	if taken {
		in.noteOrder(f, began, from)
	}
	if !until(func() bool {
		c := pick(random, in.nodes...).console()
		defer c.close(&fault{}, "")
		c.run("RESUME ALL NODES")
		return c.err == nil
	}) {
		f.Failed, f.Detail = "P193", "RESUME ALL NODES did not work"
	}
}

// disturbSide stops the second cluster for a while, or pauses it on one node.
func (in *injector) disturbSide(f *fault, random *rand.Rand, span time.Duration) {
	in.sideLock.Lock()
	defer in.sideLock.Unlock()
	if f.Detail = pick(random, "immediate", "fast", "PAUSE side", "stall"); f.Detail == "stall" {
		f.Name = "side-stall"
		in.stall(sideServer, span)
	} else if f.Detail == "PAUSE side" {
		f.Name, f.Node = "side-pause", random.IntN(len(in.nodes))
		in.hold(f, f.Node, "PAUSE side", "RESUME side", "side", func() { time.Sleep(span) })
	} else {
		try(in.control(sideServer, "stop", "-m", f.Detail))
		time.Sleep(span)
		in.startServer(sideServer)
	}
}
