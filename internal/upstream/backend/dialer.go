package backend

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
)

// Dialer logs in at the hosts of one upstream. It is safe for concurrent use.
type Dialer struct {
	config   Config
	log      *slog.Logger
	target   atomic.Pointer[target]
	primary  atomic.Pointer[string]
	admitted atomic.Bool            // Admit has been called
	away     atomic.Bool            // see refuge.go
	refuge   atomic.Pointer[string] // the last that was used
	commits  commitNews

	lastQuestion string      // see AskAtLogin
	metDefaults  atomic.Bool // the latest login of a client's role had some

	ownRefused atomic.Pointer[func(Secret)] // see OnOwnRefusal

	mu         sync.Mutex
	replayed   string        // where the primary's last recovery ended
	counted    counting      // as the latest login that was not told that has found it
	recoveries atomic.Uint64 // written under mu
}

// NewDialer reads the URL and the files that it names. It does not connect.
func NewDialer(config Config, log *slog.Logger) (*Dialer, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	t, err := config.resolve()
	if err != nil {
		return nil, err
	}
	d := &Dialer{config: config, log: log}
	d.target.Store(t)
	d.SetPrimary("")
	return d, nil
}

// Config returns the settings.
func (d *Dialer) Config() Config { return d.config }

// Own returns the proxy's own login.
func (d *Dialer) Own() Login { return d.target.Load().own }

// Hosts returns their addresses, in the URL's order.
func (d *Dialer) Hosts() (addresses []string) {
	for _, h := range d.target.Load().hosts {
		addresses = append(addresses, h.address)
	}
	return addresses
}

// Lists reports whether an address is among the hosts.
func (d *Dialer) Lists(address string) bool { return d.target.Load().placeOf(address) >= 0 }

// Primary returns the address of the host that was last chosen, or "".
func (d *Dialer) Primary() string { return *d.primary.Load() }

// SetPrimary takes that choice.
func (d *Dialer) SetPrimary(address string) { d.primary.Store(&address) }

// Vouches reports whether the server may admit a login for who the proxy is,
// by its operating system user or its certificate. That looks the same as trust.
func (d *Dialer) Vouches() bool {
	return slices.ContainsFunc(d.target.Load().hosts, func(h host) bool {
		return h.network == "unix" || h.tls != nil && len(h.tls.Certificates) > 0
	})
}
