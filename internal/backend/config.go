// Package backend opens and speaks to single connections to the primary.
//
// An Upstream finds the writable host and logs in. A Conn is one backend, and
// knows which Settings it has been given. Sharing them is the pool's job.
package backend

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"pgcarpool/internal/password"
)

// Config says how to reach the primary.
type Config struct {
	URL            string        `name:"upstream" secret:"" help:"libpq-style URL of the database. It may list several hosts, of which the writable one is used. Its user is the proxy's own, for look-ups."`
	PasswordFile   string        `name:"upstream-password-file" help:"File that holds the password of the upstream URL's user. It is read again on reload."`
	ConnectTimeout time.Duration `name:"connect-timeout" default:"5s" help:"Time that one host gets to complete a login or answer a health check."`
	FlushSilence   time.Duration `name:"flush-silence" default:"10s" help:"Time after which both ends give up a flush backend whose peer acknowledges no packets. PostgreSQL 17 and newer also end a flush that lasts half as long."`
	SessionSilence time.Duration `name:"session-silence" default:"30s" help:"The same for all other backends, and for a server that answers nothing at all. It also ends one whose client has stopped reading a large result for this long."`
}

// DefaultConfig returns the default settings for a URL.
func DefaultConfig(address string) Config {
	return Config{URL: address, ConnectTimeout: 5 * time.Second, FlushSilence: 10 * time.Second, SessionSilence: 30 * time.Second}
}

// Validate checks the settings without reading any file.
func (c Config) Validate() error {
	const least, most = time.Second, time.Hour
	switch {
	case c.URL == "":
		return errors.New("upstream: give the database's URL, such as postgres://user@host:5432/postgres")
	case c.ConnectTimeout <= 0:
		return errors.New("connect-timeout: must be above zero")
	case c.FlushSilence < least || c.FlushSilence > most:
		return fmt.Errorf("flush-silence: must be from %s to %s", least, most)
	case c.SessionSilence < least || c.SessionSilence > most:
		return fmt.Errorf("session-silence: must be from %s to %s", least, most)
	}
	return nil
}

// Secret is a password, an md5 hash or SCRAM keys. The zero Secret is none.
type Secret = password.Secret

// Login names a role in a database.
type Login struct {
	Database string
	User     string
	Secret   Secret
}

// host is one server that may be the primary.
type host struct {
	network, address string
	tls              *tls.Config // nil: never encrypt
	mayBePlain       bool
}

// target is what the URL and the files that it names amount to. It is immutable.
type target struct {
	hosts          []host
	own            Login
	params         map[string]string
	directTLS      bool
	channelBinding string
}

func (c Config) resolve() (*target, error) {
	parsed, err := pgconn.ParseConfig(c.URL)
	if err != nil {
		return nil, fmt.Errorf("upstream: %w", withoutURL(err))
	}
	if c.PasswordFile != "" {
		text, err := os.ReadFile(c.PasswordFile)
		if err != nil {
			return nil, fmt.Errorf("upstream-password-file: %w", err)
		}
		parsed.Password = strings.TrimRight(string(text), "\r\n")
	}
	if parsed.RequireAuth != "" || parsed.SSLCertMode == "require" {
		return nil, errors.New("upstream: require_auth and sslcertmode=require are not supported; use sslmode=verify-full or channel_binding=require")
	}
	certificates, err := clientCertificates(c.URL)
	if err != nil {
		return nil, fmt.Errorf("upstream: sslcert and sslkey: %w", err)
	}
	return &target{
		hosts:          hostsOf(parsed, certificates),
		own:            Login{cmp.Or(parsed.Database, parsed.User), parsed.User, password.FromText(parsed.Password)},
		params:         parsed.RuntimeParams,
		directTLS:      parsed.SSLNegotiation == "direct",
		channelBinding: parsed.ChannelBinding,
	}, nil
}

// clientCertificates loads the certificate that the URL names, which pgconn keeps to itself.
func clientCertificates(address string) ([]tls.Certificate, error) {
	query := strings.ReplaceAll(address[strings.LastIndex(address, "?")+1:], "+", "%2B") // libpq takes a plus literally
	options, _ := url.ParseQuery(query)                                                  // pgconn has judged its form
	if options.Get("sslcert") == "" || options.Get("sslcertmode") == "disable" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(options.Get("sslcert"), options.Get("sslkey"))
	return []tls.Certificate{certificate}, err
}

// withoutURL drops the URL from a parse error: in a malformed one the password cannot be found and hidden.
func withoutURL(err error) error {
	text := err.Error()
	if at := strings.LastIndex(text, "`: "); at >= 0 {
		text = text[at+len("`: "):]
	}
	if strings.HasPrefix(text, "failed to parse as") {
		text = "not a valid connection URL; percent-encode any special character in the password"
	}
	return errors.New(text)
}

// hostsOf folds pgconn's list, which names a host twice if TLS is optional.
func hostsOf(parsed *pgconn.Config, certificates []tls.Certificate) []host {
	first := &pgconn.FallbackConfig{Host: parsed.Host, Port: parsed.Port, TLSConfig: parsed.TLSConfig}
	var hosts []host
	for _, route := range append([]*pgconn.FallbackConfig{first}, parsed.Fallbacks...) {
		network, address := pgconn.NetworkAddress(route.Host, route.Port)
		if len(hosts) == 0 || hosts[len(hosts)-1].address != address {
			hosts = append(hosts, host{network: network, address: address})
		}
		if h := &hosts[len(hosts)-1]; route.TLSConfig == nil {
			h.mayBePlain = true
		} else {
			h.tls = route.TLSConfig
			h.tls.Certificates = certificates
		}
	}
	return hosts
}
