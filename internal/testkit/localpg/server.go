package localpg

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
)

// Superuser names both the server's first role and its first database.
const Superuser = "postgres"

const loopback = "127.0.0.1"

// Options describe a server. The zero value is the newest install, with
// PostgreSQL's default settings, trusting loopback clients on a free port.
type Options struct {
	Install  Install
	Settings map[string]string // added to postgresql.conf
	HBA      []string          // pg_hba.conf lines for TCP clients; nil trusts loopback
	Files    map[string][]byte // put in the data directory, such as server.crt and server.key
	CPUs     string            // a CPU list as taskset reads it; empty means any
	Dir      string            // the parent of the server's own directory; empty means the temporary one
	Listen   string            // listen_addresses; empty means 127.0.0.1
	Port     int               // zero picks a free one
}

// Server is a PostgreSQL server and its files. Stop, Crash, Shutdown and
// Restart must not run concurrently with each other or with PID.
type Server struct {
	Install Install
	Addr    string // host:port
	URL     string // the superuser's, for the database "postgres"

	options Options
	dir     string              // holds the data directory, the log and the socket
	user    *syscall.Credential // nil: our own
	process *Process            // nil while the server is down
}

// Start creates a database cluster and returns once it accepts connections.
// The context bounds the start, not the server's life.
func Start(ctx context.Context, options Options) (*Server, error) {
	return create(ctx, options, func(s *Server) error {
		return s.run(ctx, "initdb", "--pgdata", s.DataDir(), "--username", Superuser,
			"--auth", "trust", "--encoding", "UTF8", "--locale", "C", "--no-sync")
	})
}

// Copy starts a server on a copy of the files of s, which must be shut down. It has s's install and system identifier.
func (s *Server) Copy(ctx context.Context, options Options) (*Server, error) {
	options.Install = s.Install
	return create(ctx, options, func(copied *Server) error {
		if out, err := exec.CommandContext(ctx, "cp", "-a", s.DataDir(), copied.DataDir()).CombinedOutput(); err != nil {
			return fmt.Errorf("copy %s: %w\n%s", s.DataDir(), err, out)
		}
		return nil
	})
}

// Standby starts a streaming standby of s, with the application name
// "standby" and a slot of its own. It has s's install, and s's settings where options gives none,
// except that it waits for no synchronous standby of its own.
func (s *Server) Standby(ctx context.Context, options Options) (*Server, error) {
	settings := map[string]string{"synchronous_standby_names": ""}
	maps.Copy(settings, options.Settings)
	options.Install, options.Settings = s.Install, settings
	if options.HBA == nil {
		options.HBA = s.options.HBA
	}
	return create(ctx, options, func(standby *Server) error {
		return standby.run(ctx, "pg_basebackup", "--pgdata", standby.DataDir(), "--write-recovery-conf",
			"--create-slot", "--slot", "standby_"+strings.ToLower(rand.Text()), "--checkpoint", "fast", "--no-sync", "--dbname", s.socket()+" application_name=standby")
	})
}

// create makes a server whose data directory is filled by populate, and starts it.
func create(ctx context.Context, options Options, populate func(*Server) error) (_ *Server, err error) {
	if options, err = options.withDefaults(); err != nil {
		return nil, err
	}
	host := options.Listen
	if ip := net.ParseIP(host); ip == nil || ip.IsUnspecified() {
		host = loopback
	}
	s := &Server{Install: options.Install, Addr: net.JoinHostPort(host, strconv.Itoa(options.Port)), options: options}
	s.URL = fmt.Sprintf("postgres://%s@%s/%[1]s", Superuser, s.Addr)
	if s.user, err = serverUser(); err != nil {
		return nil, err
	}
	if s.dir, err = os.MkdirTemp(options.Dir, "pgcarpool-pg-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.Stop())
		}
	}()
	if err := s.own(s.dir); err != nil {
		return nil, err
	}
	if err := populate(s); err != nil {
		return nil, err
	}
	if err := s.configure(); err != nil {
		return nil, err
	}
	return s, s.Restart(ctx)
}

func (o Options) withDefaults() (_ Options, err error) {
	if o.Install.Bin == "" {
		installs, err := Find()
		if err != nil {
			return o, err
		}
		o.Install = installs[0]
	}
	o.Listen = cmp.Or(o.Listen, loopback)
	if o.Port == 0 {
		o.Port, err = FreePort()
	}
	return o, err
}

// Restart shuts the server down if it is up, starts it again at the same
// address, and returns once it accepts connections.
func (s *Server) Restart(ctx context.Context) error {
	if err := s.Shutdown(); err != nil {
		return err
	}
	log, err := os.OpenFile(s.LogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	cmd := s.command(context.WithoutCancel(ctx), "postgres", "-D", s.DataDir())
	cmd.Stdout, cmd.Stderr = log, log
	s.process, err = Spawn(cmd)
	_ = log.Close() // we wrote nothing, and the child has its own descriptor
	if err != nil {
		return fmt.Errorf("start postgres: %w", err)
	}
	if err := s.process.Await(ctx, func(ctx context.Context) error { return s.Exec(ctx, "") }); err != nil {
		log, readErr := os.ReadFile(s.LogPath())
		return errors.Join(fmt.Errorf("wait for postgres: %w\n%s", err, log), readErr)
	}
	return nil
}

// Exec runs SQL as the superuser, whatever the host rules say.
func (s *Server) Exec(ctx context.Context, sql string) error {
	conn, err := pgconn.Connect(ctx, s.socket()+" dbname="+Superuser)
	if err != nil {
		return err
	}
	return errors.Join(conn.Exec(ctx, sql).Close(), conn.Close(ctx))
}

func (s *Server) socket() string {
	return fmt.Sprintf("host='%s' port=%d user=%s", s.dir, s.options.Port, Superuser)
}

// PID returns the process ID of the postmaster, or 0 while the server is down.
func (s *Server) PID() int {
	if s.process == nil {
		return 0
	}
	return s.process.Pid
}

// Signal reaches all of a running server's processes.
func (s *Server) Signal(signal syscall.Signal) error {
	defer s.process.signalChildren(signal)
	return s.process.Signal(signal)
}

// Promote makes a standby a primary, and returns once it accepts writes.
func (s *Server) Promote(ctx context.Context) error {
	return s.run(ctx, "pg_ctl", "promote", "--wait", "--pgdata", s.DataDir())
}

// Shutdown ends the server cleanly, disconnecting its clients. The files stay.
func (s *Server) Shutdown() error { return s.end(syscall.SIGINT) }

// Crash ends the server at once: WAL still in memory is lost, and Restart
// runs crash recovery.
func (s *Server) Crash() error {
	if s.process != nil {
		go s.process.quitStragglers()
	}
	return s.end(syscall.SIGQUIT)
}

// Stop ends the server and deletes its files.
func (s *Server) Stop() error { return errors.Join(s.Crash(), os.RemoveAll(s.dir)) }

func (s *Server) end(signal syscall.Signal) error {
	if err := s.process.End(signal); err != nil {
		return err
	}
	s.process = nil
	return nil
}
