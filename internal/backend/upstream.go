package backend

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgproto3"

	"pgcarpool/internal/wire"
)

// Kind says what a backend is opened for.
type Kind uint8

const (
	General  Kind = iota // clients' own statements
	Flushing             // flushes
	Internal             // the proxy's own queries
)

// Method is how a server authenticates a login.
type Method uint8

const (
	Unreached Method = iota // the attempt ended before the server chose
	Trust                   // it asked for nothing
	Cleartext
	MD5
	SCRAM
)

// Refusal is a server's "no" to a login. Any other error of Dial means that no primary was reached.
type Refusal struct {
	Err    *wire.Error
	Method Method
	Late   bool // it came after authentication had succeeded
	Unfit  bool // the secret was missing or of the wrong form, and was never sent
}

func (r *Refusal) Error() string { return r.Err.Error() }

// Routine returns the name of the server's function that refused.
func (r *Refusal) Routine() string { return routine(r.Err) }

func routine(e *wire.Error) string {
	var full pgproto3.ErrorResponse
	if full.Decode(e.Append(nil)[wire.HeaderLen:]) != nil {
		return ""
	}
	return full.Routine
}

func (r *Refusal) Unwrap() error { return r.Err }

// Upstream is the set of hosts of which one is the primary. It is safe for concurrent use.
type Upstream struct {
	config     Config
	log        *slog.Logger
	target     atomic.Pointer[target]
	generation atomic.Uint64 // written under mu

	mu      sync.Mutex
	primary identity // of the current generation
	first   int      // the host to try first
}

// identity tells one run of one server from all others.
type identity struct{ address, started string }

// NewUpstream reads the URL and the files that it names. It does not connect.
func NewUpstream(config Config, log *slog.Logger) (*Upstream, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	u := &Upstream{config: config, log: log}
	if err := u.Reload(); err != nil {
		return nil, err
	}
	return u, nil
}

// Reload reads the password and certificates again, for new backends. On an error it keeps the old ones.
func (u *Upstream) Reload() error {
	t, err := u.config.resolve()
	if err == nil {
		u.target.Store(t)
	}
	return err
}

// Own returns the proxy's own login.
func (u *Upstream) Own() Login { return u.target.Load().own }

// Generation starts at 0, and rises whenever Dial meets a new or restarted primary.
func (u *Upstream) Generation() uint64 { return u.generation.Load() }

// Primary returns the address of the last primary met.
func (u *Upstream) Primary() string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.primary.address
}

// Vouches reports whether the server may admit a login for who the proxy is,
// by its operating system user or its certificate. That looks the same as trust.
func (u *Upstream) Vouches() bool {
	return slices.ContainsFunc(u.target.Load().hosts, func(h host) bool {
		return h.network == "unix" || h.tls != nil && len(h.tls.Certificates) > 0
	})
}

// Dial logs in to the primary, trying each host once.
func (u *Upstream) Dial(ctx context.Context, login Login, kind Kind) (*Conn, error) {
	t := u.target.Load()
	u.mu.Lock()
	first, generation, primary := u.first, u.Generation(), u.primary
	u.mu.Unlock()

	var refused, failures error
	for n := range len(t.hosts) {
		i := (first + n) % len(t.hosts)
		c, err := u.dialHost(ctx, t, t.hosts[i], login, kind)
		if err == nil {
			return u.enrol(c, i, generation)
		}
		if _, ok := errors.AsType[*Refusal](err); ok {
			if t.hosts[i].address == primary.address {
				return nil, err
			}
			refused = err // perhaps by a standby, so look further
			continue
		}
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			err = fmt.Errorf("no answer within connect-timeout (%s): %w", u.config.ConnectTimeout, err)
		}
		if failures == nil {
			failures = fmt.Errorf("%s: %w", t.hosts[i].address, err)
		} else {
			failures = fmt.Errorf("%w; %s: %w", failures, t.hosts[i].address, err)
		}
	}
	if refused != nil && (primary == identity{} || failures == nil) {
		return nil, refused
	}
	return nil, failures
}

// enrol gives c its generation. began is the generation at which its dial began.
func (u *Upstream) enrol(c *Conn, hostIndex int, began uint64) (*Conn, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if c.server != u.primary {
		if u.Generation() != began {
			c.Close()
			return nil, errors.New("the primary changed during the login")
		}
		u.primary, u.first = c.server, hostIndex
		u.log.Info("found the primary", "address", c.server.address, "version", c.Param("server_version"), "generation", u.generation.Add(1))
	}
	c.Generation = u.Generation()
	return c, nil
}

func (u *Upstream) dialHost(ctx context.Context, t *target, h host, login Login, kind Kind) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, u.config.ConnectTimeout)
	defer cancel()
	silence := u.config.SessionSilence
	if kind == Flushing {
		silence = u.config.FlushSilence
	}
	c, err := connect(ctx, h, t.directTLS, silence)
	if err != nil {
		return nil, err
	}
	err = c.within(ctx, func() error {
		if err := c.logIn(t, login, startupParams(t, login, kind, silence)); err != nil {
			return err
		}
		if err := c.inspect(len(t.hosts) > 1); err != nil || kind != Flushing {
			return err
		}
		return c.limitTransactions(silence / 2)
	})
	if err != nil {
		c.Hangup()
		return nil, err
	}
	return c, nil
}

// Check asks c's server whether it is still a primary.
func (u *Upstream) Check(ctx context.Context, c *Conn) error {
	ctx, cancel := context.WithTimeout(ctx, u.config.ConnectTimeout)
	defer cancel()
	rows, err := c.Script(ctx, neutral+"SELECT "+writableSQL)
	if err == nil {
		err = writable(rows, len(u.target.Load().hosts) > 1)
	} else if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w: %w", ErrNotPrimary, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.server.address, err)
	}
	return nil
}

// Config returns the settings.
func (u *Upstream) Config() Config { return u.config }
