package fault

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// site is the cluster of one round or more. Only the campaign's goroutine uses it.
type site struct {
	config *Config
	footing
	spared  int // how many of the first nodes keep their process
	round   uint64
	random  *rand.Rand
	witness *witness
	load    *load.Run
	lost    time.Duration // see event

	servers []*localpg.Server // all that have files
	primary *localpg.Server
	standby *localpg.Server // nil once promoted
	nodes   []*node
}

// footing is the evidence that a site's operator has arranged for. Its zero value is the defaults.
type footing struct {
	fenced bool // upstream-fenced, since a primary that is lost stays listed, and never comes back
	tracks bool // track_commit_timestamp
}

// drawFooting depends on the form too, so that campaigns with one seed differ.
func drawFooting(r round) footing {
	bits := rand.NewPCG(r.seed, uint64(crc32.ChecksumIEEE([]byte(r.form)))).Uint64()
	return footing{bits&1 != 0, bits&2 != 0}
}

// node is a proxy and its own path to each server.
type node struct {
	*cluster.Proxy
	index  int
	relays []*faultlink.Relay // to the primary and the standby, as they were when the round began
	hosts  [2]string          // their addresses, which all rounds share
}

func url(hosts ...string) string {
	return fmt.Sprintf("postgres://%s@%s/%[1]s?sslmode=disable", localpg.Superuser, strings.Join(hosts, ","))
}

// start starts all that is not running.
func (s *site) start(ctx context.Context) error {
	if err := s.startServers(ctx); err != nil {
		return err
	}
	for i := range s.config.Proxies {
		if i == len(s.nodes) {
			s.nodes = append(s.nodes, &node{index: i})
		}
		if err := s.startNode(ctx, s.nodes[i]); err != nil {
			return fmt.Errorf("node %d: %w", i, err)
		}
	}
	return nil
}

func (s *site) startServers(ctx context.Context) (err error) {
	if s.primary == nil {
		// Little WAL is kept, so that rounds cross checkpoints and recovery is brief.
		options := localpg.Options{Install: s.config.Install, Dir: s.config.Dir, Settings: map[string]string{
			"synchronous_standby_names": "standby",
			"shared_buffers":            "512MB", "min_wal_size": "256MB", "max_wal_size": "512MB", "wal_keep_size": "1GB",
			"wal_retrieve_retry_interval": "100ms", "track_commit_timestamp": fmt.Sprint(s.tracks),
		}}
		if s.primary, err = cluster.StartDatabase(ctx, nil, options); err != nil {
			return err
		}
		s.servers = append(s.servers, s.primary)
	}
	if s.standby != nil {
		return nil
	}
	if lost := s.servers[0]; lost != s.primary {
		if err := lost.Stop(); err != nil {
			return err
		}
	}
	if s.standby, err = s.primary.Standby(ctx, localpg.Options{Dir: s.config.Dir}); err != nil {
		return err
	}
	s.servers = []*localpg.Server{s.primary, s.standby}
	// A primary that was promoted names no standby yet.
	return workload.Exec(ctx, s.primary.URL, "ALTER SYSTEM SET synchronous_standby_names = 'standby'", "SELECT pg_reload_conf()")
}

func (s *site) startNode(ctx context.Context, n *node) (err error) {
	n.relays = nil
	for i, server := range s.servers {
		if n.hosts[i] == "" {
			port, err := localpg.FreePort()
			if err != nil {
				return err
			}
			n.hosts[i] = fmt.Sprint("127.0.0.1:", port)
		}
		r, err := faultlink.Listen(n.hosts[i], server.Addr)
		if err != nil {
			return err
		}
		n.relays = append(n.relays, r)
	}
	s.setRule(n, nil)
	if n.Proxy != nil {
		return n.awaitPrimary(ctx)
	}
	n.Proxy, err = cluster.StartProxy(ctx, cluster.ProxyOptions{
		Binary: s.config.Binary, Upstream: url(n.hosts[:]...), Flags: s.config.ProxyFlag, Log: s.config.ProxyLog,
		Env: []string{fmt.Sprint("PGCARPOOL_UPSTREAM_FENCED=", s.fenced)},
	})
	return err
}

func (n *node) awaitPrimary(ctx context.Context) error {
	return awaitTrue(ctx, fmt.Sprint("node ", n.index), n.Addr, "NOT pg_is_in_recovery()")
}

// setRule installs a rule, or none, on a node's links. The witness sees every message first.
func (s *site) setRule(n *node, rule faultlink.Rule) {
	for _, r := range n.relays {
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			s.witness.observe(m)
			if rule == nil {
				return faultlink.Action{}
			}
			return rule(m)
		})
	}
}

func (n *node) links() (links []*faultlink.Link) {
	for _, r := range n.relays {
		links = append(links, r.Links()...)
	}
	return links
}

func (s *site) addrs() (addrs []string) {
	for _, n := range s.nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// recoveryLimit is how long anything may take to work again once its fault has ended.
const recoveryLimit = time.Minute

// await retries a step until it succeeds, and returns its last error if it never does.
func await(ctx context.Context, what string, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	for {
		err := step(ctx)
		if err == nil {
			return nil
		}
		if load.Sleep(ctx, 20*time.Millisecond) != nil {
			return fmt.Errorf("gave up waiting for %s: %w", what, err)
		}
	}
}

// awaitTrue waits until a query at addr says so.
func awaitTrue(ctx context.Context, what, addr, query string) error {
	return await(ctx, what, func(ctx context.Context) error {
		return workload.WithConn(ctx, url(addr), func(conn *pgx.Conn) error {
			return conn.QueryRow(ctx, "SELECT WHERE "+query, pgx.QueryExecModeSimpleProtocol).Scan()
		})
	})
}

// awaitRecovery waits until the standby follows, every node reaches the primary, and the load moves.
func (s *site) awaitRecovery(ctx context.Context, run *load.Run) error {
	if s.standby != nil {
		err := awaitTrue(ctx, "the standby", s.primary.Addr, "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
		if err != nil {
			return err
		}
	}
	for _, n := range s.nodes {
		select {
		case <-n.Exited():
			return fmt.Errorf("node %d ended by itself", n.index)
		default:
		}
		if err := n.awaitPrimary(ctx); err != nil {
			return err
		}
	}
	return awaitAnswers(ctx, run, s.config.Clients)
}

// awaitAnswers waits until the load has had n more answers.
func awaitAnswers(ctx context.Context, run *load.Run, n int) error {
	want := run.Answered() + int64(n)
	return await(ctx, "the load", func(context.Context) error {
		if missing := want - run.Answered(); missing > 0 {
			return fmt.Errorf("%d answers are missing", missing)
		}
		return nil
	})
}

// stopLoad waits for the last answers. If some never come, it has the nodes print their goroutines and end.
func (s *site) stopLoad(run *load.Run) (*record.Log, error) {
	watchdog := time.AfterFunc(recoveryLimit, func() {
		for _, n := range s.nodes {
			_ = n.Signal(syscall.SIGQUIT) // fails only if it has already ended
		}
	})
	log := run.Stop()
	if watchdog.Stop() {
		return log, nil
	}
	err := errors.New("the nodes left clients waiting")
	for _, c := range log.Clients {
		if n := len(c.Attempts) - 1; n >= 0 && c.Attempts[n].Done > log.End+recoveryLimit/2 {
			err = fmt.Errorf("%w\n  %v: %+v", err, record.NewToken(c.ID, n), c.Attempts[n])
		}
	}
	return log, err
}

// quiesce cuts the nodes off and waits until nothing that they sent can still commit.
func (s *site) quiesce(ctx context.Context) error {
	s.closeRelays()
	return awaitTrue(ctx, "the backends to end", s.primary.Addr,
		"NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid())")
}

func (s *site) killNodes() {
	for _, n := range s.nodes {
		if n.Proxy != nil {
			n.Kill()
		}
	}
	s.closeRelays()
}

func (s *site) closeRelays() {
	for _, n := range s.nodes {
		for _, r := range n.relays {
			r.Close()
		}
	}
}

func (s *site) stop() (err error) {
	s.killNodes()
	for _, server := range s.servers {
		err = errors.Join(err, server.Stop())
	}
	return err
}
