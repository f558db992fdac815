package session

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/front/dock"
	"github.com/pgcarpool/pgcarpool/internal/front/memory"
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/notify"
	"github.com/pgcarpool/pgcarpool/internal/session/options"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// These tests look at what a request costs. What it answers is compared with the server in test/sessions.

func TestMain(m *testing.M) { harness.UnitMain(m) }

// rig is a Manager in this process, in front of a real server.
type rig struct {
	*Manager
	t        *testing.T
	dock     *dock.Dock
	listener net.Listener
	login    backend.Login
	served   sync.WaitGroup
	ctx      context.Context
}

func newRig(t *testing.T, setup ...string) *rig { return newRigOn(t, harness.Newest(t), setup...) }

func newRigOn(t *testing.T, pg *harness.Postgres, setup ...string) *rig {
	db := pg.NewDatabase(t, setup...)
	log, reg := slog.New(slog.NewTextHandler(t.Output(), nil)), prometheus.NewRegistry()
	upstream, err := primary.NewUpstream(backend.DefaultConfig(pg.URL), log)
	harness.Must(t, err)
	p, err := pool.New(pool.DefaultConfig(), upstream, reg, log)
	harness.Must(t, err)
	t.Cleanup(p.Close)
	engine, hub := merge.New(merge.DefaultConfig(), p, reg, log), notify.New(p, reg, log)
	t.Cleanup(engine.Close)
	t.Cleanup(hub.Close)

	cfg := options.Config{MaxMessageMB: 1, MaxStatements: 4, ClientStallTimeout: 200 * time.Millisecond}
	r := &rig{t: t, ctx: t.Context(), login: backend.Login{Database: db.Database, User: db.User}}
	r.Manager = New(cfg, p, barrier.New(p, upstream, reg), engine, hub, cancel.New(cancel.Config{}, reg, log), memory.New(memory.Config{}, reg, log), reg, log)
	t.Cleanup(p.Join(r.login, new(pool.Told), func() {}))
	r.listener, err = net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	r.dock, err = dock.New()
	harness.Must(t, err)
	t.Cleanup(func() {
		r.listener.Close()
		r.served.Wait()
		r.dock.Close()
	})
	return r
}

type rawClient struct {
	t    *testing.T
	conn net.Conn
	in   *wire.Reader
}

func (r *rig) connect() *rawClient { return r.connectBy(func(conn net.Conn) net.Conn { return conn }) }

// connectBy puts something between the session and its socket, where TLS would be.
func (r *rig) connectBy(wrap func(net.Conn) net.Conn) *rawClient {
	conn, err := net.Dial("tcp", r.listener.Addr().String())
	harness.Must(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(harness.Patience))
	accepted, err := r.listener.Accept()
	harness.Must(r.t, err)
	raw := r.dock.Wrap(accepted.(*net.TCPConn))
	r.served.Go(func() { // as the listener does
		_ = r.contained.Run(func() { r.Serve(r.ctx, &auth.Client{Conn: wrap(raw), Raw: raw, Login: r.login}) })
	})
	c := &rawClient{t: r.t, conn: conn, in: wire.NewReader(conn, 64, 1<<20)}
	c.do(nil)
	return c
}

// try sends a request and returns the error in its replies, if any.
func (c *rawClient) try(request []byte) (failure *wire.Error) {
	_, err := c.conn.Write(request)
	harness.Must(c.t, err)
	for {
		typ, body, err := c.in.Next()
		harness.Must(c.t, err)
		if typ == wire.MsgErrorResponse {
			failure = wire.DecodeError(body)
		}
		if typ == wire.MsgReadyForQuery || failure != nil && failure.Fatal() {
			return failure
		}
	}
}

func (c *rawClient) do(requests ...[]byte) {
	for _, request := range requests {
		if e := c.try(request); e != nil {
			c.t.Fatalf("%q: %v", request, e)
		}
	}
}

func query(sql string) []byte { return wire.AppendQuery(nil, sql) }

func prepare(name, sql string) []byte { return wire.AppendSync(wire.AppendParse(nil, name, sql, nil)) }

func execute(name string) []byte {
	return wire.AppendSync(wire.AppendExecute((&wire.Bind{Statement: []byte(name)}).Append(nil), "", 0))
}

func TestPingsAndResetsNeedNoBackendAndNoMemory(t *testing.T) {
	r := newRig(t)
	c := r.connect()
	for driver, requests := range map[string][][]byte{
		"pgx":          {query("-- ping")},
		"ActiveRecord": {query("SELECT 1")},
		"asyncpg":      {query("SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;")},
		"pgJDBC":       {prepare("", ""), execute("")},
		"PDO":          {prepare("pdo_stmt_1", "SELECT 1"), execute("pdo_stmt_1"), query("DEALLOCATE pdo_stmt_1")},
	} {
		if n := testing.AllocsPerRun(2000, func() { c.do(requests...) }); n > 0 && !raceEnabled {
			t.Errorf("%s: %v allocations", driver, n)
		}
	}
	if n := testutil.ToFloat64(r.metrics.Leases); n > 0 {
		t.Errorf("%v leases", n)
	}
}

func TestOnlyWhatMayLeaveStateIsProbed(t *testing.T) {
	r := newRig(t, "CREATE TABLE plain (a int); CREATE TABLE keyed (id serial); CREATE FUNCTION pure() RETURNS int RETURN 1")
	c, probes := r.connect(), &r.metrics.Probes
	total := func() (n float64) {
		for _, counter := range []prometheus.Counter{probes.Sequences, probes.Settings, probes.Channels, probes.Holds} {
			n += testutil.ToFloat64(counter)
		}
		return n
	}
	harness.Eventually(t, "a round with no probe, once the backend has read its definitions", func() bool {
		before := total()
		c.do(query("SELECT pure() FROM keyed, plain"), query("BEGIN"), query("SET LOCAL work_mem = '8MB'"),
			query("INSERT INTO plain VALUES (1)"), query("UPDATE keyed SET id = 1"), query("COMMIT"))
		return total() == before
	})

	// A transaction that may draw, and does not, must not lose a value.
	for range 16 {
		c.do(query("INSERT INTO keyed (id) SELECT nextval('keyed_id_seq') WHERE true"))
	}
	c.do(query("INSERT INTO keyed (id) SELECT nextval('keyed_id_seq') WHERE false"))
	c.do(query("SELECT 1 / (lastval() = 16)::int"))
}

func TestLimits(t *testing.T) {
	r := newRig(t)
	c := r.connect()
	c.do(prepare("a", "SELECT 2"), prepare("b", "SELECT 3"), prepare("c", "BEGIN"), prepare("d", "SELECT 4"))
	if e := c.try(prepare("e", "SELECT 5")); e == nil || e.Code != "54000" || e.Fatal() {
		t.Errorf("one statement too many: %v", e)
	}
	c.do(query("DEALLOCATE a"), prepare("e", "SELECT 5"), execute("e"))
	if e := c.try(query(strings.Repeat(" ", 1<<20))[:64]); e == nil || e.Code != "54000" || !e.Fatal() {
		t.Errorf("the start of a message that is too large: %v", e)
	}
}

func TestTypesAndColumnsCountTowardsTheLimit(t *testing.T) {
	var columns []string
	for i := range 1600 {
		columns = append(columns, fmt.Sprintf("c%062d int", i))
	}
	r := newRig(t, "CREATE TABLE wide ("+strings.Join(columns, ", ")+")")
	r.cfg.MaxStatements = 100
	for sql, types := range map[string][]uint32{"SELECT 2": slices.Repeat([]uint32{23}, 30000), "TABLE wide": nil} {
		c := r.connect()
		var e *wire.Error
		for n := 0; n < 20 && e == nil; n++ {
			e = c.try(wire.AppendSync(wire.AppendParse(nil, fmt.Sprint(n), sql, types)))
		}
		if e == nil || e.Code != "54000" {
			t.Errorf("%s: got %v", sql, e)
		}
	}
}

func TestAClientThatDoesNotReadLosesItsBackend(t *testing.T) {
	r := newRig(t)
	_, err := r.connect().conn.Write(query("SELECT repeat('x', 1000) FROM generate_series(1, 1000000)"))
	harness.Must(t, err)
	harness.Eventually(t, "the session's end", func() bool { return len(r.Clients()) == 0 })
	if n := testutil.ToFloat64(r.metrics.Ended.Stalled); n != 1 {
		t.Errorf("%v stalled clients", n)
	}
}

func TestAClientThatLeavesFreesItsBackend(t *testing.T) {
	r := newRig(t)
	c := r.connect()
	_, err := c.conn.Write(query("SELECT pg_sleep(3600)"))
	harness.Must(t, err)
	c.conn.Close()
	harness.Eventually(t, "the session's end", func() bool { return len(r.Clients()) == 0 })
}

func TestValuesOfSequencesThatManySchemasHave(t *testing.T) {
	var setup string
	for i := range 6 {
		setup += fmt.Sprintf("CREATE SCHEMA s%d CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (START %[1]d01));", i)
	}
	c := newRig(t, setup).connect()
	c.do(query("SET search_path = s1"), query("INSERT INTO t SELECT"), query("INSERT INTO s4.t SELECT"),
		query("SELECT 1 / ((currval('t_id_seq'), currval('s4.t_id_seq'), lastval()) = (101, 401, 401))::int"),
		query("DO $$DECLARE n int := lastval(); BEGIN ASSERT n = 401; INSERT INTO t SELECT; ASSERT lastval() = 102; END$$"))
}

func TestDrainWaitsForATransaction(t *testing.T) {
	r := newRig(t)
	idle, busy := r.connect(), r.connect()
	busy.do(query("BEGIN"))
	drained := make(chan error)
	go func() { drained <- r.Drain(t.Context()) }()
	for _, c := range []*rawClient{idle, busy} {
		if c == busy {
			c.do(query("SELECT 2"), query("COMMIT"))
		}
		if e := c.try(nil); e == nil || e.Code != "57P01" {
			t.Fatalf("got %v", e)
		}
	}
	harness.Must(t, <-drained)
}

func TestAnIdleSessionGivesBackItsMemory(t *testing.T) {
	const clients, most = 200, 12 << 10 // the test's own end of each connection counts too
	r := newRig(t)
	large := query("SELECT 1 --" + string(bytes.Repeat([]byte("x"), 200<<10)))
	used := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := used()
	for range clients {
		r.connect().do(large)
	}
	harness.Eventually(t, "small idle sessions", func() bool { return used()-before < clients*most })
}
