//go:build patroni

package patroni

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each member is a machine of its own: a network namespace on a bridge. etcd, the nodes and the clients have the bridge's address.
const (
	bridge  = "198.18.0.100"
	etcdURL = "http://" + bridge + ":2379"
	nobody  = 65534
)

// memberConfig takes the name, the address, the folder and PostgreSQL's programs. The times are the least that Patroni allows.
const memberConfig = `
scope: shop
name: %[1]s
restapi: {listen: "%[2]s:8008", connect_address: "%[2]s:8008"}
etcd3: {host: "` + bridge + `:2379"}
watchdog: {mode: "off"}
bootstrap:
  initdb: [no-sync, {encoding: UTF8}, {locale: C}]
  dcs:
    ttl: 20
    loop_wait: 2
    retry_timeout: 5
    synchronous_mode: true
    synchronous_mode_strict: true
    postgresql:
      use_pg_rewind: true
      parameters: {max_connections: 300, shared_buffers: 256MB, wal_log_hints: "on", wal_keep_size: 1GB}
postgresql:
  listen: "%[2]s:5432"
  connect_address: "%[2]s:5432"
  data_dir: %[3]s/data
  pgpass: %[3]s/pgpass
  bin_dir: %[4]s
  basebackup: {checkpoint: fast}
  parameters: {unix_socket_directories: %[3]s}
  authentication:
    superuser: {username: postgres, password: postgres}
    replication: {username: replicator, password: replicator}
  pg_hba: [local all all trust, host all postgres all trust, host all all all scram-sha-256, host replication all all scram-sha-256]
`

type cluster struct {
	t       *testing.T
	members []*member
}

type member struct {
	t             *testing.T
	name, ip, dir string
	machine       int // a process that keeps its network namespace
}

func startCluster(t *testing.T) *cluster {
	installs := harness.Installs(t)
	install := installs[len(installs)-1] // the oldest, which any Patroni knows
	dir, err := os.MkdirTemp("", "patroni-")
	harness.Must(t, err)
	t.Cleanup(func() { harness.Must(t, os.RemoveAll(dir)) })
	harness.Must(t, os.Chmod(dir, 0o755))
	ip(t, "link add name lan type bridge", "address add "+bridge+"/24 dev lan", "link set lan up")
	unlinkAtEnd(t, "lan")
	spawn(t, dir+"/etcd.log", "etcd", "--data-dir", dir+"/etcd", "--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL)

	c := &cluster{t: t}
	for n := 1; n <= 3; n++ {
		m := &member{t: t, name: fmt.Sprint("db", n), ip: fmt.Sprint("198.18.0.", n)}
		m.dir = filepath.Join(dir, m.name)
		harness.Must(t, os.Mkdir(m.dir, 0o755))
		harness.Must(t, os.Chown(m.dir, nobody, nobody))
		config := fmt.Sprintf(memberConfig, m.name, m.ip, m.dir, filepath.Dir(install.Path("postgres")))
		harness.Must(t, os.WriteFile(m.dir+"/patroni.yml", []byte(config), 0o644))
		m.plugIn()
		m.boot()
		c.members = append(c.members, m)
	}
	c.awaitHealth()
	return c
}

func ip(t *testing.T, commands ...string) {
	for _, command := range commands {
		harness.Run(t, "", "ip", strings.Fields(command)...)
	}
}

func unlinkAtEnd(t *testing.T, link string) {
	t.Cleanup(func() { harness.Must(t, exec.Command("ip", "link", "delete", link).Run()) })
}

// spawn starts a program that ends with the test, and shows the end of its log if that fails.
func spawn(t *testing.T, logPath string, argv ...string) (pid int) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	harness.Must(t, err)
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = "/", log, log, localpg.ChildAttr(syscall.SIGKILL)
	process, err := localpg.Spawn(cmd)
	harness.Must(t, err)
	t.Cleanup(func() {
		harness.Must(t, process.End(syscall.SIGKILL))
		if text, _ := os.ReadFile(logPath); t.Failed() && len(text) > 0 {
			t.Logf("the end of %s:\n%s", logPath, text[max(0, len(text)-2000):])
		}
	})
	return process.Pid
}

func network(pid int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", pid)) // "" once it has ended
	return name
}

func (m *member) plugIn() {
	m.machine = spawn(m.t, m.dir+"/machine.log", "unshare", "--net", "sleep", "infinity")
	harness.Eventually(m.t, "a network", func() bool { return network(m.machine) != network(os.Getpid()) })
	m.t.Cleanup(func() { m.signal(syscall.SIGKILL) })
	ip(m.t, fmt.Sprintf("link add name %s type veth peer name eth0 netns %d", m.name, m.machine), "link set "+m.name+" master lan up")
	unlinkAtEnd(m.t, m.name)
	for _, command := range []string{"address add " + m.ip + "/24 dev eth0", "link set eth0 up", "link set lo up"} {
		harness.Run(m.t, "", "nsenter", append([]string{"-t", strconv.Itoa(m.machine), "-n", "ip"}, strings.Fields(command)...)...)
	}
}

// boot starts Patroni, which alone starts PostgreSQL.
func (m *member) boot() {
	user := strconv.Itoa(nobody)
	spawn(m.t, m.dir+"/patroni.log", "nsenter", "-t", strconv.Itoa(m.machine), "-n", "-S", user, "-G", user, "patroni", m.dir+"/patroni.yml")
}

// signal reaches Patroni and all of PostgreSQL, which has no process group.
func (m *member) signal(signal syscall.Signal) {
	own := network(m.machine)
	if own == "" || own == network(os.Getpid()) {
		m.t.Fatal("the member has no network of its own")
	}
	for range 2 { // one may have been forked meanwhile
		all, err := procfs.AllProcs()
		harness.Must(m.t, err)
		for _, p := range all {
			if p.PID != m.machine && network(p.PID) == own {
				_ = syscall.Kill(p.PID, signal) // fails only if it has ended
			}
		}
	}
}

// unplug drops all its packets in silence, until replug.
func (m *member) unplug() { ip(m.t, "link set "+m.name+" nomaster") }
func (m *member) replug() { ip(m.t, "link set "+m.name+" master lan") }

func (m *member) addr() string { return m.ip + ":5432" }

func (m *member) admin() harness.Target {
	return harness.Target{Addr: m.addr(), Database: localpg.Superuser, User: localpg.Superuser}
}

var api = &http.Client{Timeout: harness.Patience, Transport: &http.Transport{DisableKeepAlives: true}}

// is asks one of Patroni's health checks.
func (m *member) is(role string) bool {
	ctx, cancel := context.WithTimeout(m.t.Context(), time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.ip+":8008/"+role, nil)
	response, err := api.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// member returns the one with a role, or nil.
func (c *cluster) member(role string) *member {
	if i := slices.IndexFunc(c.members, func(m *member) bool { return m.is(role) }); i >= 0 {
		return c.members[i]
	}
	return nil
}

// awaitHealth waits for a leader from which both others stream, one of them synchronously.
func (c *cluster) awaitHealth() {
	const streaming = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND pg_current_wal_lsn() - replay_lsn < 16e6"
	harness.Eventually(c.t, "a healthy cluster", func() bool {
		leader := c.member("leader")
		return leader != nil && c.member("synchronous") != nil && c.member("asynchronous") != nil && leader.admin().Value(c.t, streaming) == "2"
	})
}

func (m *member) switchOverTo(next *member) {
	body, _ := json.Marshal(map[string]string{"leader": m.name, "candidate": next.name})
	response, err := api.Post("http://"+m.ip+":8008/switchover", "application/json", bytes.NewReader(body))
	harness.Must(m.t, err)
	if response.Body.Close() != nil || response.StatusCode != http.StatusOK {
		m.t.Fatal("switch over: ", response.Status)
	}
}
