//go:build patroni

// Package patroni runs the example in docs/deploying.md against real Patroni and etcd, under an audited load.
package patroni

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	campaign "github.com/pgcarpool/pgcarpool/internal/testkit/bench/fault"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

var (
	clients = flag.Int("clients", 1000, "connections that insert")
	rate    = flag.Float64("rate", 5000, "their statements a second")
	shed    = flag.Duration("shed", 0, "lateness from which they drop what has fallen due")
	only    = flag.String("fault", "", "play only the faults whose names begin so")
)

func TestMain(m *testing.M) { harness.IsolatedMain(m) }

// fault takes the leader away. It returns what brings that back.
type fault struct {
	name    string
	planned bool // no statement may fail
	strike  func(s *site, leader, next *member) (mend func())
}

// inPlace is the one fault after which the leader stays, since its Patroni starts it again.
const inPlace = "restart after a crash"

var faults = []fault{
	{"switchover in a pause", true, func(s *site, leader, next *member) func() {
		s.console("PAUSE ALL NODES")
		leader.switchOverTo(next)
		s.console("RESUME ALL NODES")
		return func() {}
	}},
	{"switchover", false, func(_ *site, leader, next *member) func() {
		leader.switchOverTo(next)
		return func() {}
	}},
	{inPlace, false, func(s *site, leader, _ *member) func() {
		pid, err := strconv.Atoi(leader.admin().Value(s.t, `SELECT split_part(pg_read_file('postmaster.pid'), E'\n', 1)`))
		harness.Must(s.t, err)
		harness.Must(s.t, syscall.Kill(pid, syscall.SIGQUIT))
		harness.Eventually(s.t, "the server to end", func() bool { return network(pid) == "" })
		return func() {}
	}},
	{"crash", false, func(_ *site, leader, _ *member) func() {
		leader.signal(syscall.SIGKILL)
		return leader.boot
	}},
	{"frozen leader", false, func(_ *site, leader, _ *member) func() {
		leader.signal(syscall.SIGSTOP)
		return func() { leader.signal(syscall.SIGCONT) }
	}},
	{"partition", false, func(_ *site, leader, _ *member) func() {
		leader.unplug()
		return leader.replug
	}},
}

// site is the cluster with its nodes.
type site struct {
	*cluster
	nodes []*harness.Proxy
}

// example returns the manual's config file, for this cluster.
func (c *cluster) example() (path string) {
	page, err := os.ReadFile("../../docs/deploying.md")
	harness.Must(c.t, err)
	text := string(regexp.MustCompile("(?s)## Patroni.*?```toml\n(.*?)```").FindSubmatch(page)[1])
	for _, m := range c.members {
		text = strings.ReplaceAll(text, m.name, m.ip)
	}
	dir := c.t.TempDir()
	path = filepath.Join(dir, "pgcarpool.toml")
	harness.Must(c.t, os.WriteFile(path, []byte(strings.ReplaceAll(text, "/etc/pgcarpool", dir)), 0o600))
	harness.Must(c.t, os.WriteFile(filepath.Join(dir, "password"), []byte("secret\n"), 0o600))
	return path
}

func startSite(t *testing.T) *site {
	s := &site{cluster: startCluster(t)}
	s.member("leader").admin().Exec(t, "CREATE ROLE pgcarpool LOGIN PASSWORD 'secret'", "CREATE DATABASE shop")
	for range 3 {
		node := harness.NewProxy(t, "")
		node.Args = []string{"serve", "--config", s.example(), "--listen", node.Addr, "--http", node.HTTP}
		node.DefaultLimits = true
		node.Start(t)
		s.nodes = append(s.nodes, node)
	}
	s.awaitNodes()
	return s
}

func (s *site) awaitNodes() {
	for _, node := range s.nodes {
		node.AwaitReady(s.t)
		harness.Eventually(s.t, "both upstreams", func() bool { return node.Metrics(s.t).Sum("pgcarpool_upstream_ready") == 2 })
		reader := harness.Target{Addr: node.Addr, Database: "shop_replica", User: "postgres"}
		if reader.Value(s.t, "SELECT pg_is_in_recovery()") != "t" {
			s.t.Error("a reader has reached the leader")
		}
	}
}

func (s *site) console(command string) {
	harness.Target{Addr: s.nodes[0].Addr, Database: "pgcarpool"}.As("pgcarpool", "secret").Dial(s.t).MustQuery(s.t, command)
}

func TestClientsRideOutEachFailover(t *testing.T) {
	s := startSite(t)
	for _, f := range faults {
		if strings.HasPrefix(f.name, *only) {
			t.Log(f.name)
			s.play(f)
		}
	}
}

func (s *site) play(f fault) {
	t, leader, next := s.t, s.member("leader"), s.member("synchronous")
	spec := workload.Defaults()
	spec.Clients = *clients
	w, err := workload.New(spec)
	harness.Must(t, err)
	harness.Must(t, w.Create(t.Context(), leader.admin().URL()))
	config := load.Config{URL: leader.admin().URL(), Rate: *rate, Shed: *shed, Timeout: time.Hour}
	var idlers []*harness.Client
	for _, node := range s.nodes {
		idler := leader.admin().Via(node.Addr).Dial(t)
		idler.MustQuery(t, "SET TimeZone = 'Asia/Tokyo'; SELECT count(*) FROM pg_class")
		config.Addrs, idlers = append(config.Addrs, node.Addr), append(idlers, idler)
	}
	run, err := load.Start(t.Context(), w, config)
	harness.Must(t, err)
	awaitLoad := func(seconds float64) {
		want := run.Answered() + int64(seconds**rate)
		harness.Eventually(t, "the load", func() bool { return run.Answered() >= want })
	}
	awaitLoad(5)

	struck := time.Since(run.Began())
	writable := make(chan time.Duration, 1)
	probe := func(m *member) { writable <- awaitCommit(t.Context(), m).Sub(run.Began()) }
	if f.name != inPlace {
		go probe(next)
	}
	mend := f.strike(s, leader, next)
	if f.name == inPlace {
		probe(leader)
	}
	promoted := <-writable
	if *shed == 0 {
		awaitLoad((promoted - struck).Seconds()) // what fell due meanwhile
	}
	awaitLoad(6)
	mend()
	s.awaitHealth()
	s.awaitNodes()
	log := run.Stop()

	for _, idler := range idlers {
		if got := idler.Query("SHOW TimeZone"); !slices.Equal(got.Rows(), []string{"Asia/Tokyo"}) {
			t.Errorf("an idle client got:\n%s", got)
		}
	}
	report, err := audit.Check(t.Context(), s.member("leader").admin().URL(), w, log)
	harness.Must(t, err)
	if !report.Clean() {
		t.Error(report)
	}
	t.Logf("a direct commit after %v; %s; %d rows audited", (promoted - struck).Round(time.Millisecond), judge(t, f, w, log, struck, promoted), report.Acked)
}

// awaitCommit returns when a member has first confirmed a commit, for which it needs a standby of its own.
func awaitCommit(ctx context.Context, m *member) time.Time {
	ctx, cancel := context.WithTimeout(ctx, harness.Patience)
	defer cancel()
	for commit := func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "SELECT pg_logical_emit_message(true, 'probe', '')")
		return err
	}; workload.WithConn(ctx, m.admin().URL(), commit) != nil && ctx.Err() == nil; {
		time.Sleep(20 * time.Millisecond)
	}
	return time.Now()
}

// judge demands that a client loses its connection only with a request that the old leader had, or for an answer from behind
// that one's last commit. It returns what clients have seen.
func judge(t *testing.T, f fault, w *workload.Workload, log *record.Log, struck, promoted time.Duration) string {
	failures, first := map[string]int{}, log.End
	lastCommit := campaign.LastCommit(w, log, (struck+promoted)/2, nil)
	for _, c := range log.Clients {
		lost := 0
		for n, a := range c.Attempts {
			if a.Outcome == record.Acked && a.Done >= promoted {
				first = min(first, a.Done)
			}
			if a.Outcome != record.Uncertain && !a.Code.Refusal() {
				continue
			}
			inTransaction := w.Row(record.NewToken(c.ID, n), a.Due).InTransaction
			kind := fmt.Sprint(a.Outcome, " with ", a.Code, map[bool]string{true: " in a transaction"}[inTransaction])
			saw := campaign.SawBefore(w, &c, n, nil)
			misled := 0 < lastCommit && lastCommit <= saw && saw < promoted
			explained := a.Code == record.CodeOf("08007") || a.Code == record.CodeOf("08006") || a.Code == record.CodeOf("57P01") && (inTransaction || misled)
			if failures[kind]++; f.planned || a.Done < struck || !explained {
				t.Errorf("a statement was %s: %+v", kind, a)
			}
			lost++
		}
		if len(c.Connects)-1 > lost {
			t.Errorf("client %d was disconnected with nothing under way", c.ID)
		}
	}
	var tails []time.Duration
	for from := promoted; from < promoted+6*time.Second; from += time.Second {
		tails = append(tails, sentLatency(log, from, from+time.Second))
	}
	return fmt.Sprintf("the first row %v later; failures %v; p99 %v before, and in each second after %v",
		(first - promoted).Round(time.Millisecond), failures, sentLatency(log, struck-2*time.Second, struck-time.Second), tails)
}

// sentLatency returns the p99 from sending to the reply. Clients then send all that fell due in the outage, so this is at the cluster's limit.
func sentLatency(log *record.Log, from, to time.Duration) time.Duration {
	var took []time.Duration
	for _, c := range log.Clients {
		for _, a := range c.Attempts {
			if from <= a.Sent && a.Sent < to {
				took = append(took, a.Done-a.Sent)
			}
		}
	}
	if len(took) == 0 {
		return 0
	}
	slices.SortFunc(took, cmp.Compare)
	return took[len(took)*99/100].Round(time.Millisecond)
}
