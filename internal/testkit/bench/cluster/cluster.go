// Package cluster starts what a benchmark runs against on one machine: a
// PostgreSQL server and some proxy processes, each on processors of its own.
package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// Options describe a local cluster.
type Options struct {
	Binary      string            `help:"The proxy to run; by default the pgcarpool beside this program." type:"path"`
	Proxies     int               `default:"3" help:"Proxy processes to start."`
	MaxBackends int               `help:"Each proxy's --max-backends; by default they choose their own."`
	Cores       int               `help:"The database's processors; by default 8. It gets half of this program's at most."`
	Unmerged    bool              `help:"Also start as many proxies with merging off, to compare with."`
	ProxyFlag   []string          `sep:"none" help:"A further argument for each proxy, in which {n} is its number; may be repeated." placeholder:"ARG"`
	PGPort      int               `name:"pg-port" help:"The database's port, for a pooler that you run; by default a free one."`
	PGSetting   map[string]string `name:"pg-setting" help:"A setting for postgresql.conf; may be repeated." placeholder:"NAME=VALUE"`
	Dir         string            `help:"Where the database's files go; by default the temporary directory." type:"path"`
	TLS         bool              `name:"tls" help:"Use TLS on every connection."`
	SCRAM       bool              `name:"scram" help:"Log in by SCRAM instead of trust."`
	Standby     bool              `help:"Give the database a synchronous standby, on the load's processors."`
	RoundTrip   time.Duration     `help:"Round trip added to every connection to the database."`
	StallEvery  int               `help:"Stall one flush in this many for 200 ms, and leave its rows out of the latency."`

	FailsOver   bool          `kong:"-"` // the standby is listed, so that FailOver may be called
	ProxyCores  int           `kong:"-"` // if not zero, the most processors for all proxies
	ProxyLog    io.Writer     `kong:"-"` // nil means standard error
	LongestLoad time.Duration `kong:"-"` // decides how much WAL is made ready
}

// Cluster is a database and the proxies in front of it.
type Cluster struct {
	Layout   Layout
	Database *localpg.Server
	Standby  *localpg.Server  // nil unless one was asked for
	URL      string           // the database's, bypassing any relay
	Direct   string           // the database's address for clients and proxies
	Relay    *faultlink.Relay // nil unless a round trip or stalls were asked for
	Proxies  []*Proxy
	Unmerged []*Proxy
}

// The database has room for so many connections of each proxy that chooses its own budget, and of all together.
const largestOwnBudget, mostBackends = 100, 400

// Start starts a cluster, and confines this process to the processors left for the load.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	if o.Proxies < 0 || o.RoundTrip < 0 || o.StallEvery < 0 || o.Cores < 0 {
		return nil, errors.New("--proxies, --cores, --round-trip and --stall-every cannot be negative")
	}
	if o.TLS && o.StallEvery > 0 {
		return nil, errors.New("flushes cannot be stalled inside TLS")
	}
	c := &Cluster{Layout: divide(allowed(), cmp.Or(o.Cores, databaseCores))}
	if l := &c.Layout; 0 < o.ProxyCores && o.ProxyCores < len(l.Proxies) {
		l.Proxies, l.Load = l.Proxies[:o.ProxyCores], slices.Concat(l.Proxies[o.ProxyCores:], l.Load)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Stop())
		}
	}()
	if err := c.startDatabase(ctx, o); err != nil {
		return nil, err
	}
	if c.Proxies, err = c.startProxies(ctx, o); err != nil {
		return nil, err
	}
	if o.Unmerged {
		o.ProxyFlag = append(slices.Clone(o.ProxyFlag), "--no-merge=*")
		if c.Unmerged, err = c.startProxies(ctx, o); err != nil {
			return nil, err
		}
	}
	return c, c.Layout.Load.Pin()
}

func (c *Cluster) startDatabase(ctx context.Context, o Options) (err error) {
	relayed := o.RoundTrip > 0 || o.StallEvery > 0
	const others = 280 // direct clients, probes and the audit
	backends := cmp.Or(o.Proxies*o.MaxBackends, min(o.Proxies*largestOwnBudget, mostBackends))
	if o.Unmerged {
		backends *= 2
	}
	options := localpg.Options{Dir: o.Dir, Port: o.PGPort, Settings: map[string]string{"max_connections": strconv.Itoa(backends + others)}}
	maps.Copy(options.Settings, o.PGSetting)
	if relayed {
		options.Port = 0
	}
	security := Security{TLS: o.TLS}
	if o.SCRAM {
		security.Password = rand.Text()
	}
	if c.Database, c.URL, err = StartSecured(ctx, c.Layout.Database, options, security); err != nil {
		return err
	}
	if o.Standby {
		if c.Standby, err = addStandby(ctx, c.Database, c.Layout.Load, o); err != nil {
			return err
		}
	}
	if err := PrepareWAL(c.Database, c.Layout.Database, o.LongestLoad); err != nil {
		return fmt.Errorf("prepare WAL segments: %w", err)
	}
	c.Direct = c.Database.Addr
	if o.FailsOver {
		c.listStandby()
	}
	if !relayed {
		return nil
	}
	if c.Relay, err = faultlink.Listen("127.0.0.1:"+strconv.Itoa(o.PGPort), c.Database.Addr); err != nil {
		return err
	}
	c.Relay.SetDelay(o.RoundTrip / 2)
	c.Direct = c.Relay.Addr()
	return nil
}

func (c *Cluster) startProxies(ctx context.Context, o Options) (started []*Proxy, _ error) {
	upstream, err := url.Parse(c.URL)
	if err != nil {
		return nil, err
	}
	if !o.FailsOver {
		upstream.Host = c.Direct
	}
	for i := range o.Proxies {
		options := ProxyOptions{
			Binary: o.Binary, Upstream: upstream.String(), MaxBackends: o.MaxBackends,
			CPUs: c.Layout.Proxies.Share(i, o.Proxies), Log: cmp.Or[io.Writer](o.ProxyLog, os.Stderr),
		}
		if o.TLS {
			options.Flags = proxyTLSFlags(c.Database)
		}
		for _, flag := range o.ProxyFlag {
			options.Flags = append(options.Flags, strings.ReplaceAll(flag, "{n}", strconv.Itoa(i+1)))
		}
		if cores := c.Layout.Proxies.Cores(); cores < 2*o.Proxies {
			options.Env = []string{"GOMAXPROCS=2"} // or each would keep a thread spinning for every shared processor
		}
		proxy, err := StartProxy(ctx, options)
		if err != nil {
			return started, fmt.Errorf("proxy %d: %w", i+1, err)
		}
		started = append(started, proxy)
	}
	return started, nil
}

// ProxyAddrs returns the addresses on which the proxies take clients.
func (c *Cluster) ProxyAddrs() (addrs []string) {
	for _, proxy := range c.Proxies {
		addrs = append(addrs, proxy.Addr)
	}
	return addrs
}

// Stop ends every process and deletes the database.
func (c *Cluster) Stop() (err error) {
	for _, proxy := range slices.Concat(c.Proxies, c.Unmerged) {
		proxy.Kill()
	}
	if c.Relay != nil {
		c.Relay.Close()
	}
	for _, server := range []*localpg.Server{c.Standby, c.Database} {
		if server != nil {
			err = errors.Join(err, server.Stop())
		}
	}
	return err
}

func (c *Cluster) String() string {
	cores := fmt.Sprintf("%d cores shared by all", c.Layout.Database.Cores())
	if l := c.Layout; len(l.Database) > 0 {
		cores = fmt.Sprintf("cores: %d database, %d proxies, %d load", len(l.Database), len(l.Proxies), len(l.Load))
	}
	if c.Standby != nil {
		cores += "; a synchronous standby"
	}
	return fmt.Sprintf("PostgreSQL %s, durability on, %d proxies; %s", c.Database.Install.Version, len(c.Proxies), cores)
}
