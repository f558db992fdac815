package auth

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"pgcarpool/internal/upstream/backend"
)

// method is the weakest way in that a rule allows. It allows all stronger ones too.
type method uint8

const (
	reject method = iota
	byScram
	byMD5
	byPassword
	byTrust // without a password, if the database asks for none

	// byNearness is byTrust for a role that is not known to have a password, and else byPassword. Only the default rules have it.
	byNearness
)

var methodNames = []string{reject: "reject", byScram: "scram-sha-256", byMD5: "md5", byPassword: "password", byTrust: "trust"}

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
// It does not share the proxy's identity, and it may be a balancer or a tunnel that anyone can reach.
func defaultRules(vouched bool) rules {
	anyone := rule{plain: true, encrypted: true, unix: true, databases: names{all: true, physical: true}, users: names{all: true}, method: byPassword}
	if vouched {
		return rules{anyone}
	}
	v4, v6 := anyone, anyone
	v4.network, v4.method = netip.MustParsePrefix("127.0.0.0/8"), byNearness
	v6.network, v6.method = netip.MustParsePrefix("::1/128"), byNearness
	return rules{v4, v6, anyone}
}

var (
	fieldPattern = regexp.MustCompile(`#.*|(?:"[^"]*"|[^\s"#])+|"`)
	namePattern  = regexp.MustCompile(`(?:"[^"]*"|[^,"])+`)
)

// parseRules reads a subset of pg_hba.conf. What it would misread, it refuses.
func parseRules(text string) (rules, error) {
	var parsed rules
	for i, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		fields := fieldPattern.FindAllString(line, -1)
		fields = slices.DeleteFunc(fields, func(field string) bool { return field[0] == '#' })
		if len(fields) == 0 {
			continue
		}
		r, err := parseRule(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		parsed = append(parsed, r)
	}
	if len(parsed) == 0 {
		return nil, errors.New("it has no rule, so nobody could connect")
	}
	return parsed, nil
}

func parseRule(fields []string) (r rule, err error) {
	if r.unix = fields[0] == "local"; r.unix {
		if len(fields) != 4 {
			return r, errors.New("want four fields: local DATABASE USER METHOD")
		}
		fields = slices.Insert(fields, 3, "all")
	}
	if len(fields) != 5 || slices.Contains(fields, `"`) {
		return r, errors.New("want five fields: TYPE DATABASE USER ADDRESS METHOD")
	}
	r.plain = fields[0] == "host" || fields[0] == "hostnossl"
	r.encrypted = fields[0] == "host" || fields[0] == "hostssl"
	if !r.plain && !r.encrypted && !r.unix {
		return r, fmt.Errorf("type %q is not local, host, hostssl or hostnossl", fields[0])
	}
	if r.databases, err = parseNames(fields[1], true); err != nil {
		return r, err
	}
	if r.users, err = parseNames(fields[2], false); err != nil {
		return r, err
	}
	if fields[3] != "all" {
		if r.network, err = netip.ParsePrefix(fields[3]); err != nil || r.network.Addr().Is4In6() {
			return r, fmt.Errorf("address %q is not all or a network such as 10.0.0.0/8", fields[3])
		}
	}
	index := slices.Index(methodNames, fields[4])
	if index < 0 {
		return r, fmt.Errorf("method %q is not one of %s", fields[4], strings.Join(methodNames, ", "))
	}
	r.method = method(index)
	return r, nil
}

func parseNames(field string, databases bool) (n names, err error) {
	for _, name := range namePattern.FindAllString(field, -1) {
		switch {
		case name == "all":
			n.all = true
		case databases && name == "sameuser":
			n.sameUser = true
		case databases && name == "replication":
			n.physical = true
		case strings.ContainsAny(name[:1], "+@/") || strings.HasPrefix(name, `"/`) || strings.Contains(name, `""`) ||
			databases && slices.Contains([]string{"samerole", "samegroup"}, name):
			return n, fmt.Errorf("%s is not supported; list the names themselves", name)
		default:
			n.list = append(n.list, strings.ReplaceAll(name, `"`, ""))
		}
	}
	return n, nil
}
