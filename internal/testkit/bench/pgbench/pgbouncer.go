package pgbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// PgBouncer is processes in transaction mode that share one port.
type PgBouncer struct {
	Target
	dir       string
	processes []*localpg.Process
}

const pgBouncerConfig = `[databases]
%[1]s = host=%[2]s port=%[3]s
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %[4]d
listen_backlog = 4096
so_reuseport = 1
unix_socket_dir =
auth_type = trust
auth_file = %[5]s
pool_mode = transaction
default_pool_size = %[6]d
max_client_conn = %[7]d
max_prepared_statements = 200
log_connections = 0
log_disconnections = 0
`

// StartPgBouncer starts the program so many times, on the processors of a cluster's proxies. They divide the backends.
func StartPgBouncer(ctx context.Context, program string, c *cluster.Cluster, processes, backends, clients int) (_ *PgBouncer, err error) {
	if processes < 1 || backends%processes != 0 {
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
	b := &PgBouncer{Target: Target{Name: "pgbouncer", Addr: fmt.Sprint("127.0.0.1:", port), Clients: clients}}
	if b.dir, err = os.MkdirTemp("", "pgbouncer"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("start PgBouncer: %w", err), b.Stop())
		}
	}()
	users, config := filepath.Join(b.dir, "users"), filepath.Join(b.dir, "pgbouncer.ini")
	if err := errors.Join(
		os.WriteFile(users, fmt.Appendf(nil, "%q \"\"\n", app), 0o600),
		os.WriteFile(config, fmt.Appendf(nil, pgBouncerConfig, app, host, serverPort, port, users, backends/processes, clients), 0o600),
	); err != nil {
		return nil, err
	}
	argv := []string{program, "--quiet", config}
	if os.Geteuid() == 0 { // as which it refuses to run
		argv = append(argv, "--user", "nobody")
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for range processes {
		cmd := c.Layout.Proxies.Command(argv...)
		cmd.Stderr = os.Stderr
		process, err := localpg.Spawn(cmd)
		if err != nil {
			return nil, err
		}
		b.processes, b.PIDs = append(b.processes, process), append(b.PIDs, process.Pid)
		if err := process.Await(ctx, func(ctx context.Context) error { return workload.Exec(ctx, urlAt(b.Addr)) }); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// Stop ends the processes.
func (b *PgBouncer) Stop() (err error) {
	for _, process := range b.processes {
		err = errors.Join(err, process.End(syscall.SIGKILL))
	}
	return errors.Join(err, os.RemoveAll(b.dir))
}
