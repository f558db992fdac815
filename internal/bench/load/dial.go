package load

import (
	"context"
	"errors"
	"net"
	"strconv"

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
	for _, fallback := range config.Fallbacks {
		fallback.Host, fallback.Port = config.Host, config.Port
	}
	return config, nil
}

// dial returns a connection that is ready for a query. An empty role is the URL's.
func (d *dialer) dial(ctx context.Context, node int, role string) (net.Conn, error) {
	config := d.configs[node].Copy()
	if role != "" {
		config.User = role
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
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
