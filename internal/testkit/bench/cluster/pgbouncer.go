package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// PgBouncer is processes in transaction mode that share one port.
type PgBouncer struct {
	Addr string
	PIDs []int

	dir       string
	processes []*localpg.Process
}

// PgBouncerOptions describe a PgBouncer.
type PgBouncerOptions struct {
	Program   string
	Processes int
	Backends  int      // for each role and database, which the processes divide
	Total     int      // backends of all roles in a database, likewise; 0 is no limit
	Clients   int      // at most, on each process
	Roles     []string // that may log in, by trust
}

const pgBouncerConfig = `[databases]
* = host=%s port=%s
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
listen_backlog = 4096
so_reuseport = 1
unix_socket_dir =
auth_type = trust
auth_file = %s
pool_mode = transaction
default_pool_size = %d
max_db_connections = %d
max_client_conn = %d
max_prepared_statements = 200
log_connections = 0
log_disconnections = 0
`

// StartPgBouncer starts PgBouncer in front of the database, on the processors of the cluster's proxies.
func (c *Cluster) StartPgBouncer(ctx context.Context, o PgBouncerOptions) (_ *PgBouncer, err error) {
	if o.Processes < 1 || o.Backends%o.Processes != 0 {
		return nil, errors.New("PgBouncer's processes must divide the backends")
	}
	host, serverPort, err := net.SplitHostPort(c.Direct)
	if err != nil {
		return nil, err
	}
	port, err := localpg.FreePort()
	if err != nil {
		return nil, err
	}
	b := &PgBouncer{Addr: fmt.Sprint("127.0.0.1:", port)}
	if b.dir, err = os.MkdirTemp("", "pgbouncer"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("start PgBouncer: %w", err), b.Stop())
		}
	}()
	var roles []byte
	for _, role := range append([]string{localpg.Superuser}, o.Roles...) {
		roles = fmt.Appendf(roles, "%q \"\"\n", role)
	}
	users, config := filepath.Join(b.dir, "users"), filepath.Join(b.dir, "pgbouncer.ini")
	if err := errors.Join(
		os.WriteFile(users, roles, 0o600),
		os.WriteFile(config, fmt.Appendf(nil, pgBouncerConfig, host, serverPort, port, users, o.Backends/o.Processes, o.Total/o.Processes, o.Clients+1), 0o600),
	); err != nil {
		return nil, err
	}
	argv := []string{o.Program, "--quiet", config}
	if os.Geteuid() == 0 { // as which it refuses to run
		argv = append(argv, "--user", "nobody")
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for range o.Processes {
		cmd := c.Layout.Proxies.Command(argv...)
		cmd.Stderr = os.Stderr
		process, err := localpg.Spawn(cmd)
		if err != nil {
			return nil, err
		}
		b.processes, b.PIDs = append(b.processes, process), append(b.PIDs, process.Pid)
		if err := process.Await(ctx, b.checkReady); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (b *PgBouncer) checkReady(ctx context.Context) error {
	conn, err := pgconn.Connect(ctx, fmt.Sprintf("postgres://%s@%s/%[1]s?sslmode=disable", localpg.Superuser, b.Addr))
	if err != nil {
		return err
	}
	return conn.Close(ctx)
}

// Stop ends the processes.
func (b *PgBouncer) Stop() (err error) {
	for _, process := range b.processes {
		err = errors.Join(err, process.End(syscall.SIGKILL))
	}
	return errors.Join(err, os.RemoveAll(b.dir))
}
