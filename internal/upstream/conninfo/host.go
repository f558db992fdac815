package conninfo

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Host is one server of the list.
type Host struct {
	Network, Address string
	TLS              *tls.Config // nil: never encrypt
	MayBePlain       bool

	name, port string // as written, which is what a password file must match
}

// socketFolders are where builds of libpq look for the server when no host is given.
var socketFolders = []string{"/var/run/postgresql", "/private/tmp", "/tmp"}

func (o options) hosts() ([]Host, error) {
	names, addresses, ports := strings.Split(o["host"], ","), strings.Split(o["hostaddr"], ","), strings.Split(o["port"], ",")
	count := max(len(names), len(addresses))
	if o["host"] == "" {
		names = make([]string, count)
	}
	if o["hostaddr"] == "" {
		addresses = make([]string, count)
	}
	if len(ports) == 1 {
		ports = slices.Repeat(ports, count)
	}
	if len(names) != len(addresses) || len(names) != len(ports) {
		return nil, fmt.Errorf("could not match %d port numbers and %d addresses to %d hosts", len(ports), len(addresses), len(names))
	}
	hosts := make([]Host, count)
	for i := range hosts {
		h := &hosts[i]
		h.name, h.port = cmp.Or(names[i], addresses[i], defaultHost()), cmp.Or(ports[i], "5432")
		port, err := strconv.Atoi(strings.Trim(h.port, blanks))
		if err != nil || port < 1 || port > 65535 {
			return nil, errors.New("invalid port")
		}
		if addresses[i] == "" && filepath.IsAbs(h.name) {
			h.Network, h.Address, h.MayBePlain = "unix", filepath.Join(h.name, ".s.PGSQL."+strconv.Itoa(port)), true
			continue
		}
		h.Network, h.Address = "tcp", net.JoinHostPort(cmp.Or(addresses[i], h.name), strconv.Itoa(port))
		if h.TLS, h.MayBePlain, err = o.tlsFor(h.name); err != nil {
			return nil, err
		}
	}
	return hosts, nil
}

func defaultHost() string {
	for _, folder := range socketFolders {
		if ifPresent(folder) != "" {
			return folder
		}
	}
	return "localhost"
}
