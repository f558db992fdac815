// Package conninfo reads what libpq reads to reach a server: a connection string, a service file, the environment,
// a password file and certificates. It gives them libpq's meaning, and refuses what it cannot honour.
//
// pgconn reads the same sources, but keeps the result to itself, and differs from libpq in repeated keys,
// in passwords for several hosts, and in client certificates.
package conninfo

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// options holds values by libpq's keywords.
type options map[string]string

// keywords gives each of libpq's keywords the variable that stands in for it, if there is one that counts here.
var keywords = map[string]string{
	"host": "PGHOST", "hostaddr": "PGHOSTADDR", "port": "PGPORT", "dbname": "PGDATABASE", "user": "PGUSER",
	"password": "PGPASSWORD", "passfile": "PGPASSFILE", "service": "PGSERVICE", "servicefile": "PGSERVICEFILE",
	"channel_binding": "PGCHANNELBINDING", "sslmode": "PGSSLMODE", "sslnegotiation": "PGSSLNEGOTIATION", "sslsni": "PGSSLSNI",
	"sslcert": "PGSSLCERT", "sslkey": "PGSSLKEY", "sslcertmode": "PGSSLCERTMODE", "sslrootcert": "PGSSLROOTCERT",
	"ssl_min_protocol_version": "PGSSLMINPROTOCOLVERSION", "ssl_max_protocol_version": "PGSSLMAXPROTOCOLVERSION",

	// See unsupported.
	"require_auth": "PGREQUIREAUTH", "requirepeer": "PGREQUIREPEER", "sslcrl": "PGSSLCRL", "sslcrldir": "PGSSLCRLDIR",
	"gssencmode": "PGGSSENCMODE", "replication": "", "scram_client_key": "", "scram_server_key": "",

	// The proxy has its own rule or setting for these, or never uses the method that they belong to.
	"connect_timeout": "", "target_session_attrs": "", "load_balance_hosts": "", "fallback_application_name": "",
	"keepalives": "", "keepalives_idle": "", "keepalives_interval": "", "keepalives_count": "",
	"min_protocol_version": "", "max_protocol_version": "", "sslcompression": "", "sslpassword": "", "sslkeylogfile": "",
	"krbsrvname": "", "krbspn": "", "gsslib": "", "gssdelegation": "",
	"oauth_issuer": "", "oauth_client_id": "", "oauth_client_secret": "", "oauth_scope": "", "oauth_ca_file": "",
}

// serverKeywords are those of libpq that set something on the server.
var serverKeywords = []string{"options", "application_name", "client_encoding", "tcp_user_timeout"}

// Info is all that it takes to log in.
type Info struct {
	Hosts          []Host
	Database, User string
	DirectTLS      bool
	ChannelBinding string

	// Settings are those of the server that the string itself has. The environment's would become every client's.
	Settings map[string]string

	password, passfile string
}

// Read resolves a URL or a list of keywords. Its errors never quote the text, which may hold a password.
func Read(text string) (*Info, error) {
	o, err := parse(text)
	if err != nil {
		return nil, err
	}
	info := &Info{Settings: maps.Clone(o)}
	maps.DeleteFunc(info.Settings, func(name, _ string) bool { return isKeyword(name) })
	if err := o.complete(); err != nil {
		return nil, err
	}
	if err := o.vet(); err != nil {
		return nil, err
	}
	if info.User = o["user"]; info.User == "" {
		me, err := user.Current()
		if err != nil {
			return nil, fmt.Errorf("it names no user, and this process has none: %w", err)
		}
		info.User = me.Username
	}
	info.Database = cmp.Or(o["dbname"], info.User)
	info.DirectTLS, info.ChannelBinding = o["sslnegotiation"] == "direct", cmp.Or(o["channel_binding"], "prefer")
	info.password, info.passfile = o["password"], cmp.Or(o["passfile"], InHome(".pgpass"))
	info.Hosts, err = o.hosts()
	return info, err
}

func isKeyword(name string) bool {
	_, is := keywords[name]
	return is
}

// complete adds what the service and then the environment have. A value that is given but empty stays so.
func (o options) complete() error {
	o.addEnvironment("service", "servicefile")
	if o["service"] != "" {
		if err := o.addService(); err != nil {
			return err
		}
	}
	o.addEnvironment(slices.Collect(maps.Keys(keywords))...)
	if strings.HasPrefix(os.Getenv("PGREQUIRESSL"), "1") {
		o.add("sslmode", "require")
	}
	return nil
}

func (o options) addEnvironment(names ...string) {
	for _, name := range names {
		if value, set := os.LookupEnv(keywords[name]); set {
			o.add(name, value)
		}
	}
}

// add sets a keyword that has no value yet.
func (o options) add(name, value string) {
	if _, given := o[name]; !given {
		o[name] = value
	}
}

// unsupported lists what the proxy cannot do. To go on without it would be less safe than the operator has asked.
var unsupported = []string{"require_auth", "requirepeer", "sslcrl", "sslcrldir", "replication", "scram_client_key", "scram_server_key"}

// choices has the values that the proxy supports.
var choices = map[string][]string{
	"sslmode":                  {"disable", "allow", "prefer", "require", "verify-ca", "verify-full"},
	"sslnegotiation":           {"postgres", "direct"},
	"sslcertmode":              {"disable", "allow"},
	"channel_binding":          {"disable", "prefer", "require"},
	"gssencmode":               {"disable", "prefer"},
	"ssl_min_protocol_version": {"TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3", ""},
	"ssl_max_protocol_version": {"TLSv1.2", "TLSv1.3", ""},
}

// protective matches a name that is meant to protect the login. The server would refuse a misspelt one only when it has the password.
var protective = regexp.MustCompile(`(?i)^(ssl|tls|gss|require|channel)[^.]*$`)

func (o options) vet() error {
	for _, name := range unsupported {
		if o[name] != "" {
			return fmt.Errorf("%s is not supported; use sslmode=verify-full or channel_binding=require to check the server", name)
		}
	}
	for name, allowed := range choices {
		if value, given := o[name]; given && !slices.Contains(allowed, value) {
			return fmt.Errorf("%s, or %s, must be one of %q", name, keywords[name], allowed)
		}
	}
	for name := range o {
		if prefix := protective.FindStringSubmatch(name); prefix != nil && !isKeyword(name) {
			return fmt.Errorf("a keyword that begins with %q is none of libpq's", prefix[1])
		}
	}
	return nil
}

// InHome returns "" if there is no home directory.
func InHome(name string) string {
	if home, err := os.UserHomeDir(); err == nil {
		return filepath.Join(home, name)
	}
	if me, err := user.Current(); err == nil && me.HomeDir != "" {
		return filepath.Join(me.HomeDir, name)
	}
	return ""
}

// ifPresent returns "" for a file that is not there.
func ifPresent(path string) string {
	if _, err := os.Stat(path); err != nil {
		return ""
	}
	return path
}
