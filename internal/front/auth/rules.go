package auth

import (
	"net/netip"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// method is the weakest way in that a rule allows. It allows all stronger ones too.
type method uint8

const (
	reject        method = iota
	byCertificate        // and in no other way
	byScram
	byMD5
	byPassword
	byTrust // without a password, if the database asks for none

	// byNearness is byTrust for a role that is not known to have a password, and else byPassword. Only the default rules have it.
	byNearness
)

var methodNames = []string{reject: "reject", byCertificate: "cert", byScram: "scram-sha-256", byMD5: "md5", byPassword: "password", byTrust: "trust"}

// origin is what rules are matched against.
type origin struct {
	address        netip.Addr
	encrypted      bool
	database, user string
	unix           bool
	replication    backend.Replication
}

// host spells the address as PostgreSQL's messages do.
func (o origin) host() string {
	if o.unix {
		return "[local]"
	}
	return o.address.String()
}

type rule struct {
	plain, encrypted bool // over TCP
	unix             bool
	databases, users names
	network          netip.Prefix // the zero value is any
	method           method
}

type rules []rule

// names is a list of databases or users.
type names struct {
	all, sameUser bool
	physical      bool // replication, which has no database and is not part of all
	list          []string
}

func (n names) match(name, user string) bool {
	return n.all || n.sameUser && name == user || slices.Contains(n.list, name)
}

func (r rule) fits(o origin) bool {
	way := r.plain
	if o.unix {
		way = r.unix
	} else if o.encrypted {
		way = r.encrypted
	}
	database := r.databases.match(o.database, o.user)
	if o.replication == backend.Physical {
		database = r.databases.physical
	}
	return way && database && r.users.match(o.user, o.user) && (!r.network.IsValid() || r.network.Contains(o.address))
}

// match returns the method of the first rule that fits.
func (rs rules) match(o origin) method {
	for _, r := range rs {
		if r.fits(o) {
			return r.method
		}
	}
	return reject
}

// defaultRules lets a loopback client in as a role that has no password, since it shares the proxy's address.
// It does not share the proxy's identity, and it may be a balancer or a tunnel that anyone can reach: where either shows, they are strict.
func defaultRules(strict bool) rules {
	anyone := rule{plain: true, encrypted: true, unix: true, databases: names{all: true, physical: true}, users: names{all: true}, method: byPassword}
	if strict {
		return rules{anyone}
	}
	v4, v6 := anyone, anyone
	v4.network, v4.method = netip.MustParsePrefix("127.0.0.0/8"), byNearness
	v6.network, v6.method = netip.MustParsePrefix("::1/128"), byNearness
	return rules{v4, v6, anyone}
}
