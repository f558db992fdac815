package load

import (
	"context"
	"errors"
	"maps"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// dialer logs in at one of the load's addresses.
type dialer struct {
	configs []*pgconn.Config
}

func newDialer(c Config) (*dialer, error) {
	base, err := pgconn.ParseConfig(c.URL)
	if err != nil {
		return nil, err
	}
	base.ConnectTimeout = c.Timeout
	if len(c.Addrs) == 0 {
		return &dialer{configs: []*pgconn.Config{base}}, nil
	}
	d := &dialer{}
	for _, addr := range c.Addrs {
		config, err := retarget(base, addr)
		if err != nil {
			return nil, err
		}
		d.configs = append(d.configs, config)
	}
	return d, nil
}

// retarget points a configuration, and its fallbacks for other TLS modes, at addr.
func retarget(base *pgconn.Config, addr string) (*pgconn.Config, error) {
	host, portText, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, err
	}
	config := base.Copy()
	config.Host, config.Port = host, uint16(port)
	config.ValidateConnect = nil // it chooses among the database's hosts, and an echo cannot answer it
	for _, fallback := range config.Fallbacks {
		fallback.Host, fallback.Port = config.Host, config.Port
	}
	return config, nil
}

// dial returns a connection that is ready for a query. An empty role is the URL's.
func (d *dialer) dial(ctx context.Context, node int, role string, settings map[string]string, setUp []string) (net.Conn, error) {
	config := d.configs[node].Copy()
	maps.Copy(config.RuntimeParams, settings)
	if role != "" {
		config.User = role
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	for _, sql := range setUp {
		if err := conn.Exec(ctx, sql).Close(); err != nil {
			return nil, errors.Join(err, conn.Close(ctx))
		}
	}
	// After a slow write pgconn leaves a reader running, which would swallow our first reply.
	if err := conn.SyncConn(ctx); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	hijacked, err := conn.Hijack()
	if err != nil {
		return nil, err
	}
	return hijacked.Conn, nil
}

// Connect logs in as the URL says, at another address unless that is empty.
func Connect(ctx context.Context, url, addr string) (*pgx.Conn, error) {
	config, err := ConfigAt(url, addr)
	if err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, config)
}

// ConfigAt returns the configuration of such a login.
func ConfigAt(url, addr string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	if addr != "" {
		moved, err := retarget(&config.Config, addr)
		if err != nil {
			return nil, err
		}
		config.Config = *moved
	}
	return config, nil
}

// Skew returns the most by which the clock of a database on another machine has lately differed from ours.
func Skew(ctx context.Context, conn *pgx.Conn) (time.Duration, error) {
	const drift = time.Millisecond
	var theirs time.Time
	before := time.Now()
	err := conn.QueryRow(ctx, "SELECT clock_timestamp()", pgx.QueryExecModeExec).Scan(&theirs)
	return max(theirs.Sub(before), time.Since(theirs)) + drift, err
}
