package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const serverSettings = `
listen_addresses = '127.0.0.1,127.0.0.11,127.0.0.12,127.0.0.13'
unix_socket_directories = ''
max_connections = 300
synchronous_standby_names = 'ANY 1 (*)'
wal_keep_size = 384MB
max_wal_size = 384MB
wal_retrieve_retry_interval = 100ms
log_line_prefix = '%m [%p] %a '
`

const hostRules = `host all,replication postgres,crowd 127.0.0.0/24 trust
host all all 127.0.0.0/24 scram-sha-256
`

// sideServer is the number of the second cluster's only server, and so gives its port.
const sideServer = 3

// A cluster is a primary, its standbys and three nodes. A fault holds the lock of whatever it stops and starts.
type cluster struct {
	dir                      string
	owner                    *syscall.Credential
	primary                  atomic.Int32 // the other servers are its standbys
	primaryLock, standbyLock sync.Mutex
	sideLock                 sync.Mutex
	nodes                    []*node
}

type node struct {
	sync.Mutex
	relay
	steering sync.Mutex // held from a PAUSE or the like to its opposite
	file     string
	hosts    []string
	port     int // its HTTP port is the next
	command  []string
	log      *os.File
	process  atomic.Pointer[os.Process]
	exit     chan error
	uses     map[string]float64 // sums of its metrics, over its restarts
}

func address(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func (c *cluster) start() {
	c.dir = must(os.MkdirTemp("", "campaign-"))
	if os.Geteuid() == 0 {
		owner := must(user.Lookup("postgres"))
		c.owner = &syscall.Credential{Uid: uint32(must(strconv.Atoi(owner.Uid))), Gid: uint32(must(strconv.Atoi(owner.Gid)))}
		try(os.Chown(c.dir, int(c.owner.Uid), int(c.owner.Gid)))
	}
	c.create(0, "")
	for _, server := range c.standbys() {
		c.makeStandby(server)
	}
	definitions := schema + functions(0)["outbox"] + widerSchema + functions(0)["visit"] + tenantDefinitions()
	must(c.sql(definitions))
	if decodes() {
		must(c.sql("SELECT pg_create_logical_replication_slot('campaign', 'test_decoding')"))
	}
	if *upstreams {
		c.create(sideServer, "synchronous_standby_names = ''")
		must(query(serverURL(sideServer), definitions))
	}
	for i := range 3 {
		n := &node{port: *basePort + 10 + 10*i, uses: map[string]float64{}, log: must(os.Create(fmt.Sprintf("%s/node%d.log", c.dir, i)))}
		n.file = fmt.Sprintf("%s/node%d.toml", c.dir, i)
		for server := range 1 + *standbys {
			n.listen(n.port+2+server, *basePort+server)
			n.hosts = append(n.hosts, either(*packets, fmt.Sprint(serverAddress(i), ":", *basePort+server), address(n.port+2+server)))
		}
		n.configure("")
		n.command = append([]string{"serve", "--config", n.file, "--listen", address(n.port), "--http", address(n.port + 1)}, strings.Fields(*nodeFlags)...)
		if *useTLS {
			n.command = append(n.command, "--tls-cert", c.dir+"/server.crt", "--tls-key", c.dir+"/server.key")
		}
		n.start()
		c.nodes = append(c.nodes, n)
	}
}

func (c *cluster) create(server int32, lastLine string) {
	try(c.program("initdb", "-N", "-U", "postgres", "-E", "UTF8", "--locale=C", "-D", c.data(server)))
	settings := serverSettings + either(*commitTimes, "track_commit_timestamp = on\n", "") + either(*useTLS, "ssl = on\n", "") + either(*twoPhase, "max_prepared_transactions = 2000\n", "") + strings.ReplaceAll(*moreLines, ";", "\n") + "\n" + lastLine + "\n"
	try(os.WriteFile(c.data(server)+"/postgresql.conf", []byte(settings), 0))
	if *useTLS {
		c.makeCertificate(server)
	}
	try(os.WriteFile(c.data(server)+"/pg_hba.conf", []byte(hostRules), 0))
	c.startServer(server)
}

func sslMode() string { return either(*useTLS, "require", "disable") }

func (c *cluster) makeCertificate(server int32) {
	command := exec.Command("sh", "-c", "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=campaign "+
		"-keyout server.key -out server.crt && cp -p server.key server.crt "+c.data(server))
	command.Dir, command.SysProcAttr = c.dir, &syscall.SysProcAttr{Credential: c.owner}
	try(command.Run())
}

var useful = regexp.MustCompile(`(?m)^pgcarpool_((?:flushed_rows|folded_rows|solo_rows|reads|session_lent_leases|session_shared_plans)_total\S*) (\S+)$`)

var uncounted = regexp.MustCompile(`_total|,process=\d+|\{process=\d+}`)

// count sums the metrics that show which of a node's mechanisms the run has used. An upgrade makes that rough.
func (n *node) count(stop *atomic.Bool) {
	for last := map[string]float64{}; !stop.Load(); time.Sleep(500 * time.Millisecond) {
		for _, match := range useful.FindAllStringSubmatch(n.metrics(), -1) {
			name, value := strings.ReplaceAll(match[1], `"`, ""), must(strconv.ParseFloat(match[2], 64))
			if value < last[name] {
				last[name] = 0
			}
			n.uses[name], last[name] = n.uses[name]+value-last[name], value
		}
	}
}

func (c *cluster) printUses() {
	sums := map[string]float64{}
	for _, n := range c.nodes {
		for name, value := range n.uses {
			if value > 0 {
				sums[uncounted.ReplaceAllString(name, "")] += value
			}
		}
	}
	fmt.Printf("by the nodes' metrics: %s\n", must(json.Marshal(sums)))
}

// standbys returns the numbers of the servers that follow the primary.
func (c *cluster) standbys() (servers []int32) {
	for server := range int32(1 + *standbys) {
		if server != c.primary.Load() {
			servers = append(servers, server)
		}
	}
	return servers
}

func (n *node) metrics() string {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + address(n.port+1) + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// stop leaves only the logs.
func (c *cluster) stop() {
	for _, n := range c.nodes {
		n.signalAll(syscall.SIGKILL)
	}
	for _, server := range []int32{0, 1, 2, sideServer} {
		_ = c.control(server, "stop", "-m", "immediate")
		os.RemoveAll(c.data(server))
	}
}

func (c *cluster) data(server int32) string { return fmt.Sprint(c.dir, "/server", server) }

func (c *cluster) program(name string, args ...string) error {
	command := exec.Command(*pgBin+"/"+name, args...)
	command.Dir, command.SysProcAttr = c.dir, &syscall.SysProcAttr{Credential: c.owner}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, args, err, output)
	}
	return nil
}

func (c *cluster) control(server int32, args ...string) error {
	return c.program("pg_ctl", append(args, "-w", "-D", c.data(server))...)
}

func (c *cluster) startServer(server int32) {
	try(c.control(server, "start", "-l", c.data(server)+".log", "-o", fmt.Sprint("-p ", *basePort+int(server))))
}

func (c *cluster) makeStandby(server int32) {
	try(os.RemoveAll(c.data(server)))
	try(c.program("pg_basebackup", "-d", c.url(), "-N", "-R", "-c", "fast", "-D", c.data(server)))
	c.follow(server)
	c.startServer(server)
}

// follow points a standby at the present primary, from its next start or reload.
func (c *cluster) follow(server int32) {
	text := fmt.Sprintf("primary_conninfo = 'host=127.0.0.1 port=%d user=postgres sslmode=disable application_name=s%d'\n", *basePort+int(c.primary.Load()), server)
	if *slots {
		c.attempt(fmt.Sprintf("SELECT pg_create_physical_replication_slot('s%d', true)", server)) // it may be there
		text += fmt.Sprintf("primary_slot_name = 's%d'\n", server)
	}
	try(os.WriteFile(c.data(server)+"/postgresql.auto.conf", []byte(text), 0))
}

func (c *cluster) url() string { return serverURL(c.primary.Load()) }

func serverURL(server int32) string {
	return fmt.Sprintf("postgres://postgres@%s/postgres?sslmode=disable&application_name=campaign", address(*basePort+int(server)))
}

// sql runs statements straight on the primary, and returns the rows of the last.
func (c *cluster) sql(statements ...string) ([][][]byte, error) { return query(c.url(), statements...) }

// attempt is sql for statements that may fail amid faults.
func (c *cluster) attempt(statements ...string) { _, _ = c.sql(statements...) }

func query(url string, statements ...string) (rows [][][]byte, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	for _, sql := range statements {
		results, err := conn.Exec(ctx, sql).ReadAll()
		if err != nil {
			return nil, err
		}
		rows = results[len(results)-1].Rows
	}
	return rows, nil
}

// awaitStandby waits until the primary is up and its standbys have caught up.
func (c *cluster) awaitStandby() {
	if !until(func() bool {
		rows, _ := c.sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming'")
		return len(rows) == *standbys
	}) {
		try(fmt.Errorf("the servers did not recover"))
	}
}

// install puts a release in the place of the node's program: the older one, if there is one and it is asked for.
func (n *node) install(old bool) {
	copied := fmt.Sprint(n.file, ".", rand.Int())
	if source := must(exec.LookPath(either(old && *older != "", *older, *program))); os.Link(source, copied) != nil {
		try(exec.Command("cp", source, copied).Run())
	}
	try(os.Rename(copied, n.file+".program"))
	os.Remove(copied) // a rename leaves it if both names were one file's
}

func (n *node) start() {
	n.install(n.process.Load() == nil || rand.IntN(4) > 0)
	command, exit := exec.Command(n.file+".program", n.command...), make(chan error, 1)
	command.Stdout, command.Stderr, command.SysProcAttr = n.log, n.log, &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(os.Environ(), "XDG_STATE_HOME="+n.file+".state") // not what another node, or an earlier run, has noted
	try(command.Start())
	n.process.Store(command.Process)
	n.exit = exit
	go func() { exit <- command.Wait() }()
	until(func() bool { return n.answers("/healthz") || len(exit) > 0 })
}

// signalAll reaches the processes of an upgrade too, since each node has a process group of its own.
// kill signals a process that the run has started, and that may have ended.
func kill(pid int, signal syscall.Signal) { _ = syscall.Kill(pid, signal) }

func (n *node) signal(signal syscall.Signal) { _ = n.process.Load().Signal(signal) }

func (n *node) signalAll(signal syscall.Signal) { kill(-n.process.Load().Pid, signal) }

func (n *node) ready() bool {
	return n.answers(either(*upstreams, "/readyz/default", "/readyz")) && (!*upstreams || n.answers("/readyz/side") && n.answers("/readyz/reads"))
}

func (n *node) answers(path string) bool {
	response, err := (&http.Client{Timeout: time.Second}).Get("http://" + address(n.port+1) + path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// asksForOperator reports whether the node says that it needs USE.
func (n *node) asksForOperator() bool {
	response, err := (&http.Client{Timeout: time.Second}).Get("http://" + address(n.port+1) + either(*upstreams, "/readyz/default", "/readyz"))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return strings.Contains(string(body), "USE")
}

func until(condition func() bool) bool {
	for deadline := now() + patience; now() < deadline; time.Sleep(20 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}
