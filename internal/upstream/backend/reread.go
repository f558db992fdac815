package backend

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Change is a reading of upstream and of the files that it names, which is not in force yet.
type Change struct {
	d    *Dialer
	next *target
}

// Reread takes the settings that a reload has found, and tries the passwords of a new source or role.
// An older process of the node keeps its own database and server settings. It cannot keep its user, whose orders the node no longer takes.
func (d *Dialer) Reread(config Config, older bool) (Change, error) {
	next, err := config.resolve()
	if err != nil {
		return Change{}, err
	}
	t := d.target.Load()
	if (config.URL != t.source.URL || t.outdated) && (next.own.User != t.own.User || next.own.Database != t.own.Database || !maps.Equal(next.params, t.params)) {
		if !older || next.own.User != t.own.User {
			return Change{}, errors.New("upstream: its user, database and server settings change only with UPGRADE or a restart")
		}
		next.own.Database, next.params, next.outdated = t.own.Database, t.params, true
	}
	for _, role := range next.supplied.Succeed(t.supplied) {
		if err := d.trySupplied(context.Background(), next, role); err != nil {
			return Change{}, err
		}
	}
	return Change{d, next}, nil
}

// Outdated reports whether Reread has kept what upstream no longer says.
func (d *Dialer) Outdated() bool { return d.target.Load().outdated }

// DropsPrimary reports whether the change takes the host in use off the list.
func (c Change) DropsPrimary() bool {
	_, was := c.d.target.Load().hostAt(c.d.Primary())
	_, is := c.next.hostAt(c.d.Primary())
	return was && !is
}

// Apply puts the change in force for new backends.
func (c Change) Apply() {
	c.next.keepPasswords(c.d.target.Load(), c.d.Primary())
	c.d.target.Store(c.next)
}

func (t *target) placeOf(address string) int {
	return slices.IndexFunc(t.hosts, func(h host) bool { return h.address == address })
}

// withNewCertificates repeats a failed login if the files of h's certificates have changed, and keeps those that then work.
// A mounted secret changes with no signal, and perhaps before the server does.
func (d *Dialer) withNewCertificates(t *target, h host, logIn func(host) (*Conn, error)) (*Conn, error) {
	c, err := logIn(h)
	if _, late := errors.AsType[*Unanswered](err); err == nil || h.tls == nil || late || IsTimeout(err) || errors.Is(err, syscall.ECONNREFUSED) || IsLoginRefusal(err) && !wire.HasCode(err, "28000") {
		return c, err
	}
	if h.tls = t.renewal(h); h.tls == nil {
		return nil, err
	}
	if c, err = logIn(h); err == nil {
		renewed := *t
		renewed.hosts = slices.Clone(t.hosts)
		renewed.hosts[t.placeOf(h.address)].tls = h.tls
		d.target.CompareAndSwap(t, &renewed)
	}
	return c, err
}

// renewal returns what the files of h's certificates now amount to, or nil if that is nothing new.
func (t *target) renewal(h host) *tls.Config {
	files, err := t.source.resolve()
	if err != nil {
		return nil
	}
	if now, _ := files.hostAt(h.address); renews(now.tls, h.tls) {
		return now.tls
	}
	return nil
}

// renews does not let a first client certificate in, since that changes whom the node may admit; see Vouches.
func renews(now, old *tls.Config) bool {
	same := func(a, b tls.Certificate) bool { return slices.EqualFunc(a.Certificate, b.Certificate, bytes.Equal) }
	return now != nil && len(now.Certificates) == len(old.Certificates) && (now.RootCAs == nil) == (old.RootCAs == nil) &&
		(!now.RootCAs.Equal(old.RootCAs) || !slices.EqualFunc(now.Certificates, old.Certificates, same))
}
