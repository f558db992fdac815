// Package auth takes a client from its first byte to AuthenticationOk.
//
// The database decides who gets in. The gate learns which method it asks of a
// role, has the client prove its password, and admits the client only if the
// database has lately accepted a login with that same secret. Host rules stand
// in for the part of pg_hba.conf that cannot see past the proxy's address.
package auth

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/front/rolemap"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	outage "github.com/pgcarpool/pgcarpool/internal/upstream/gate"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// Database is what the gate needs of the pool.
type Database interface {
	rolemap.Pool
	SetWarden(pool.Warden)
	Own() backend.Login
	OnOwnRefusal(func(backend.Secret))
	ConfiguredSecret(context.Context) backend.Secret
	Home() string
	Down() bool
	CheckConsole(user string) (done func())
	Vouches() bool
	HasIdentRule(context.Context, backend.Login, backend.Replication) (bool, error)
	LoginCache() time.Duration
	LoginStretch() int
	Trip() time.Duration
	System() string
	Hosts() []string
	PausedOn() string
	PausedSince() time.Time
	Stamp(ctx context.Context, database, user string) (logins.Stamp, error)
	Verify(context.Context, backend.Login, logins.Stamp) (logins.Admission, error)
	QueryOwn(ctx context.Context, sql string, args ...string) ([][]string, error)
	SetJudge(pool.Judge)
	Prove(ctx context.Context, login backend.Login, asked backend.Method) error
	Join(login backend.Login, told *pool.Told, evict func()) (leave func())
	TryReplication(context.Context, backend.Login, backend.Replication) (backend.Method, error)
}

// Client is an authenticated connection that awaits Unsent, and then its ParameterStatus.
type Client struct {
	Conn    net.Conn // TLS, or Raw
	Raw     net.Conn
	Role    string            // that it has logged in as. Under role-map, Login is of another
	Login   backend.Login     // without its secret, which the pool keeps, unless for replication
	Startup map[string]string // all but user and database
	Minor   int               // of the protocol's version
	Unsent  []byte            // only of a session: up to AuthenticationOk and its warnings, which share a packet with what follows

	Name        string // of the database, as it has asked for that
	Upstream    int    // its place among those of NewGate
	Console     bool   // it has asked for that upstream's console
	Replication backend.Replication
	Triggered   bool // its database may have a login trigger, which has yet to see this client

	PostgresJS bool // it has logged in as that driver does
	Asyncpg    bool // likewise
	Balanced   bool // a balancer may stand between it and the node

	Told  pool.Told
	Watch *rolemap.Watch // nil unless role-map applies to it

	okAt    int // in Unsent
	leave   func()
	revoked func(context.Context) bool
	evicted atomic.Pointer[func()]
}

// OnEviction has stop called, in a goroutine of its own, once the client's login no longer counts. Until then that closes the connection.
func (c *Client) OnEviction(stop func()) { c.evicted.Store(&stop) }

// Evict ends the client, and does not block.
func (c *Client) Evict() {
	if stop := c.evicted.Load(); stop != nil {
		go (*stop)()
	} else {
		c.Raw.Close()
	}
}

// UnsentBeforeOk returns Unsent up to its AuthenticationOk.
func (c *Client) UnsentBeforeOk() []byte { return c.Unsent[:c.okAt] }

// Revoked reports whether a console client could no longer log in as it did.
func (c *Client) Revoked(ctx context.Context) bool { return c.revoked != nil && c.revoked(ctx) }

// Leave must be called once the client can run nothing more. It may be repeated.
func (c *Client) Leave() {
	if c.leave != nil {
		c.leave()
		c.leave = nil
	}
}

// Gate admits clients. It is safe for concurrent use.
type Gate struct {
	fallback  *realm // of the names that no route has
	routes    map[string]destination
	consoles  map[string]*realm
	policy    atomic.Pointer[policy]
	rereading sync.Mutex
	timeout   time.Duration
	pace      pace
	decoyKey  string
	logins    *prometheus.CounterVec
	log       *slog.Logger
}

// NewGate reads the certificate and the host rules. The first upstream is the default one.
func NewGate(config Config, upstreams []Upstream, reg prometheus.Registerer, log *slog.Logger) (*Gate, error) {
	pace, err := newPace()
	if err != nil {
		return nil, err
	}
	g := &Gate{
		routes: map[string]destination{}, consoles: map[string]*realm{},
		timeout: config.LoginTimeout, pace: pace, decoyKey: rand.Text(), log: log,
		logins: promauto.With(reg).NewCounterVec(prometheus.CounterOpts{
			Name: "pgcarpool_logins_total", Help: "Clients' attempts to log in.",
		}, []string{"outcome"}),
	}
	for _, outcome := range []string{"admitted", "refused", "abandoned"} {
		g.logins.WithLabelValues(outcome)
	}
	if err := g.Reload(config); err != nil {
		return nil, err
	}
	for i, u := range upstreams {
		g.add(i, u)
	}
	return g, nil
}

// Reload reads the certificate and the host rules again, for new connections. On an error it keeps the old ones.
func (g *Gate) Reload(config Config) error {
	p, err := config.load()
	if err != nil {
		return err
	}
	g.policy.Store(p)
	for _, warning := range p.warnings {
		g.log.Warn(warning)
	}
	return nil
}

// Warnings says why the certificate or the host rules, as last read, will keep some clients out.
func (g *Gate) Warnings() []string { return g.policy.Load().warnings }

// attempt is one connection on its way in.
type attempt struct {
	gate    *Gate
	realm   *realm // known from the startup packet on
	policy  *policy
	conn    net.Conn
	origin  origin
	arrived time.Time // when its first packet had come
	pending []byte    // goes out with the next message

	balanced bool // by the settings, or a PROXY header
}

// Admit returns a client, a cancel request or an error, which it has already
// told the client and the log. It reads nothing past the login, and leaves raw for the caller to close.
// balanced says that the settings show a balancer in front of the node.
func (g *Gate) Admit(ctx context.Context, raw net.Conn, balanced bool) (*Client, *CancelRequest, error) {
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		raw.SetDeadline(time.Now())
		close(interrupted)
	})
	a := &attempt{gate: g, policy: g.freshPolicy(), conn: raw, origin: originOf(raw), balanced: balanced}
	client, request, err := a.run(ctx, raw)
	if !stop() {
		<-interrupted
		err = g.interruption(ctx)
	}
	if err != nil {
		if client != nil {
			client.Leave()
		}
		a.fail(err)
		return nil, nil, err
	}
	if client != nil {
		g.logins.WithLabelValues("admitted").Inc()
	}
	return client, request, nil
}

// originOf gives a peer on a Unix socket the loopback address, since it is as near.
func originOf(conn net.Conn) origin {
	if tcp, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		return origin{address: tcp.AddrPort().Addr().Unmap().WithZone("")}
	}
	return origin{address: netip.IPv6Loopback(), unix: true}
}

func (g *Gate) interruption(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return wire.Fatalf("57014", "the login did not finish within %s", g.timeout)
	}
	return wire.Fatalf("57P03", "the proxy is shutting down")
}

func (a *attempt) run(ctx context.Context, raw net.Conn) (*Client, *CancelRequest, error) {
	code, body, err := a.readOpening()
	if err != nil {
		return nil, nil, err
	}
	a.arrived = time.Now()
	if code != codeCancel { // a cancel is cheap, and useless if it is late
		end, err := a.gate.pace.begin(ctx)
		if err != nil {
			return nil, nil, err
		}
		defer end()
	}
	if code != codeCancel && (code != codeTLS || a.policy.tls == nil) { // a handshake gives way by itself
		if err := a.gate.pace.giveWay(ctx); err != nil {
			return nil, nil, err
		}
	}
	if code, body, err = a.negotiate(ctx, code, body); err != nil {
		return nil, nil, err
	}
	if code == codeCancel {
		request, err := parseCancel(a.conn, body)
		return nil, request, err
	}
	s, err := parseStartup(code, body)
	if err != nil {
		return nil, nil, err
	}
	a.origin.database, a.origin.user, a.pending = s.database, s.user, s.counteroffer
	a.origin.replication = s.replication
	to := a.gate.route(s.database, s.replication)
	a.realm = to.realm
	found, err := a.authenticate(ctx, backend.Login{Database: to.database, User: s.user}, to.console)
	if err != nil {
		return nil, nil, err
	}
	if err := a.gate.objection(s, to); err != nil {
		return nil, nil, err
	}
	login := backend.Login{Database: to.database, User: s.user, Defaults: found.defaults}
	client := &Client{Conn: a.conn, Raw: raw, Role: s.user, Login: login, Startup: s.params, Minor: s.minor, Triggered: found.stamp.Triggered, PostgresJS: s.postgresJS, Balanced: a.balanced}
	client.Asyncpg = s.params["client_encoding"] == "'utf-8'"
	client.Name, client.Upstream, client.Console = s.database, to.index, to.console
	login.Secret = found.secret
	if client.Replication = s.replication; s.replication != backend.NoReplication {
		client.Login = login
	} else if !to.console {
		if found.supplied { // so a change of the password does not concern this client
			login.Secret, found.asked = backend.Secret{}, backend.Trust
		}
		login.Startup, _ = settings.ReadStartup(s.params)
		if err := a.join(ctx, client, login, found.asked); err != nil {
			return nil, nil, err
		}
		client.okAt = len(a.pending)
		a.queue(&pgproto3.AuthenticationOk{})
		if least, _ := login.Startup.Settings().Get("client_min_messages"); !strings.EqualFold(least, "error") {
			a.pending = append(a.pending, found.warnings...)
		}
		client.Unsent = a.pending
		return client, nil, nil
	} else {
		client.revoked = func(ctx context.Context) bool {
			allowed := a.gate.policy.Load().rulesFor(to.db, a.balanced).match(a.origin)
			certified := allowed == byCertificate && a.checkCertificate() == nil
			return allowed == reject || !certified && (allowed == byCertificate || found.secret.IsZero() && (allowed < byTrust || found.supplied)) || to.dismisses(ctx, s.user, &found)
		}
	}
	return client, nil, a.send(&pgproto3.AuthenticationOk{})
}

// fail reports an error. A client that hangs up is not worth a line: psql does so to prompt for a password.
func (a *attempt) fail(err error) {
	outcome, level := "abandoned", slog.LevelInfo
	if e, ok := errors.AsType[*wire.Error](err); ok {
		if outcome, level = "refused", slog.LevelWarn; e.Message == outage.Unavailable().Message {
			level = slog.LevelDebug // thousands of clients retry in an outage, and would bury its cause
		}
		if !e.Fatal() {
			e = e.WithSeverity("FATAL")
		}
		a.conn.SetDeadline(time.Now().Add(time.Second))
		_, _ = a.conn.Write(e.Append(a.pending)) // the client may have gone
	} else if _, lost := errors.AsType[*os.SyscallError](err); lost || errors.Is(err, io.EOF) {
		level = slog.LevelDebug
	}
	a.gate.logins.WithLabelValues(outcome).Inc()
	a.gate.log.Log(context.Background(), level, "login "+outcome,
		"client", a.origin.host(), "database", a.origin.database, "user", a.origin.user, "error", err)
}

// queue holds a message back until the next send.
func (a *attempt) queue(message pgproto3.BackendMessage) {
	a.pending, _ = message.Encode(a.pending) // only a message over a gigabyte fails
}

func (a *attempt) send(message pgproto3.BackendMessage) error {
	a.queue(message)
	_, err := a.conn.Write(a.pending)
	a.pending = a.pending[:0]
	return err
}
