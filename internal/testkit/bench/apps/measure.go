package apps

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Run is one measurement's clients, and where they connect.
type Run struct {
	App              App
	Addr             string
	Clients          int
	WarmUp, Duration time.Duration
	Postmaster       int
	Poolers          []int  // their process IDs
	AtStart          func() // if set, is called as the measured time begins
}

// Measurement is what the clients did in the measured time.
type Measurement struct {
	Rate                   float64 // of requests, a second
	P50, P99               time.Duration
	Database, Pooler, Load time.Duration // CPU time for each request
}

const (
	loginsAtOnce = 32
	lastAnswer   = time.Minute // how long the clients get to finish their last requests
)

// Measure runs an application. It fails if an answer is wrong, or the tables do not hold just what was acknowledged.
func (d *Database) Measure(ctx context.Context, r Run) (Measurement, error) {
	if err := d.reset(ctx, r.Clients); err != nil {
		return Measurement{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clients, err := d.connect(ctx, r)
	if err != nil {
		return Measurement{}, err
	}
	from := time.Now().Add(r.WarmUp)
	defer time.AfterFunc(r.WarmUp+r.Duration+lastAnswer, cancel).Stop()
	running, runningCtx := errgroup.WithContext(ctx)
	for _, c := range clients {
		running.Go(func() error { return c.work(from, from.Add(r.Duration)) })
	}
	var cpu [2][3]time.Duration
	for i, at := range []time.Time{from, from.Add(r.Duration)} {
		if load.Sleep(runningCtx, time.Until(at)) == nil {
			cpu[i] = r.readCPU()
		}
		if i == 0 && r.AtStart != nil {
			r.AtStart()
		}
	}
	if err := running.Wait(); err != nil {
		return Measurement{}, err
	}
	var latencies []time.Duration
	for _, c := range clients {
		latencies = append(latencies, c.latencies...)
	}
	slices.Sort(latencies)
	m, n := Measurement{}, len(latencies)
	if n > 0 {
		each := func(part int) time.Duration { return (cpu[1][part] - cpu[0][part]) / time.Duration(n) }
		m = Measurement{float64(n) / r.Duration.Seconds(), latencies[n/2], latencies[n*99/100], each(0), each(1), each(2)}
	}
	return m, workload.WithConn(ctx, d.url(), func(conn *pgx.Conn) error { return audit(ctx, conn, clients) })
}

// connect logs the clients in. Their connections end with ctx.
func (d *Database) connect(ctx context.Context, r Run) ([]*client, error) {
	clients := make([]*client, r.Clients)
	logins, loginCtx := errgroup.WithContext(ctx)
	logins.SetLimit(loginsAtOnce)
	for id := range clients {
		logins.Go(func() error {
			conn, err := pgconn.Connect(loginCtx, urlOf(Role, r.Addr, Role))
			if err == nil {
				socket := conn.Conn()
				context.AfterFunc(ctx, func() { _ = socket.Close() })
				clients[id] = newClient(id, r.App, d.accounts, conn)
			}
			return err
		})
	}
	return clients, logins.Wait()
}

// readCPU returns the CPU time so far of the database, the poolers and this process.
func (r Run) readCPU() (cpu [3]time.Duration) {
	cpu[0], cpu[2] = probe.TreeCPU(r.Postmaster), probe.OwnCPU()
	for _, pid := range r.Poolers {
		cpu[1] += probe.TreeCPU(pid)
	}
	return cpu
}

// storedSQL returns what each client has stored. A count is -1 unless its rows are right, and numbered from 1.
var storedSQL = fmt.Sprintf(`SELECT profile.version, post.version, coalesce(e.n, 0), coalesce(r.n, 0) FROM profile JOIN post USING (id)
LEFT JOIN (SELECT client AS id, CASE WHEN %[1]s THEN count(*) ELSE -1 END AS n FROM event GROUP BY client) e USING (id)
LEFT JOIN (SELECT client AS id, CASE WHEN %[1]s AND bool_and(tenant = document / %d) THEN count(*) ELSE -1 END AS n FROM remark GROUP BY client) r USING (id)
ORDER BY id`, "count(DISTINCT seq) = count(*) AND max(seq) = count(*)", documentsEach)

func audit(ctx context.Context, conn *pgx.Conn, clients []*client) error {
	rows, _ := conn.Query(ctx, storedSQL) // rows has the error
	stored, err := pgx.CollectRows(rows, pgx.RowToStructByPos[written])
	if err != nil || len(stored) != len(clients) {
		return errors.Join(fmt.Errorf("audit: %d of %d clients have their rows", len(stored), len(clients)), err)
	}
	for id, c := range clients {
		if stored[id] != c.written {
			return fmt.Errorf("audit: client %d was told of %+v, and the tables have %+v", id, c.written, stored[id])
		}
	}
	return nil
}
