package backend

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"pgcarpool/internal/pg/password"
)

// Secret is a password, an md5 hash or SCRAM keys. The zero Secret is none.
type Secret = password.Secret

// Login names a role in a database.
type Login struct {
	Database   string
	User       string
	Secret     Secret
	Defaults   *Defaults // those with which a client logged in; nil means the present ones
	Startup    Startup
	KeepsState bool // what a login trigger leaves stays on the backend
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
	oddity         string // of the password file, to be named if the server refuses the password
	params         map[string]string
	directTLS      bool
	channelBinding string
}

// wellFormed matches a URL whose password has a clear end, or keywords with values. pgconn would take a password
// in any other text for a setting, a host or a database, which errors then name.
var wellFormed = regexp.MustCompile(`^postgres(ql)?://([^@/?]*@)?[^@?]*(\?|$)|^\s*[\w.]+\s*=`)

var errNotURL = errors.New("not a valid connection URL; begin it with postgres://, and percent-encode any special character in the password")

func (c Config) resolve() (*target, error) {
	if !wellFormed.MatchString(c.URL) {
		return nil, fmt.Errorf("upstream: %w", errNotURL)
	}
	parsed, err := pgconn.ParseConfig(c.URL)
	if err != nil {
		return nil, fmt.Errorf("upstream: %w", withoutURL(err))
	}
	var oddity string
	if c.PasswordFile != "" {
		if parsed.Password, err = readPassword(c.PasswordFile); err != nil {
			return nil, fmt.Errorf("upstream-password-file: %w", err)
		}
		oddity = oddityOf(parsed.Password)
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
		own:            Login{Database: cmp.Or(parsed.Database, parsed.User), User: parsed.User, Secret: password.FromText(parsed.Password)},
		oddity:         oddity,
		params:         writtenIn(c.URL, parsed.RuntimeParams),
		directTLS:      parsed.SSLNegotiation == "direct",
		channelBinding: parsed.ChannelBinding,
	}, nil
}

// writtenIn keeps the server's settings that the URL itself has. pgconn adds those of the node's environment, such as
// PGOPTIONS and PGTZ, which would become every client's.
func writtenIn(address string, params map[string]string) map[string]string {
	if decoded, err := url.PathUnescape(address); err == nil {
		address = decoded
	}
	maps.DeleteFunc(params, func(name, _ string) bool {
		return !regexp.MustCompile(`(^|[?&\s])` + regexp.QuoteMeta(name) + `\s*=`).MatchString(address)
	})
	return params
}

// clientCertificates loads the certificate that the URL or the environment names, which pgconn keeps to itself.
func clientCertificates(address string) ([]tls.Certificate, error) {
	query := strings.ReplaceAll(address[strings.LastIndex(address, "?")+1:], "+", "%2B") // libpq takes a plus literally
	options, _ := url.ParseQuery(query)                                                  // pgconn has judged its form
	cert, key := cmp.Or(options.Get("sslcert"), os.Getenv("PGSSLCERT")), cmp.Or(options.Get("sslkey"), os.Getenv("PGSSLKEY"))
	if cert == "" || options.Get("sslcertmode") == "disable" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(cert, key)
	return []tls.Certificate{certificate}, err
}

// withoutURL drops the URL from a parse error: in a malformed one the password cannot be found and hidden.
func withoutURL(err error) error {
	text := err.Error()
	if at := strings.LastIndex(text, "`: "); at >= 0 {
		text = text[at+len("`: "):]
	}
	if strings.HasPrefix(text, "failed to parse as") {
		return errNotURL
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
