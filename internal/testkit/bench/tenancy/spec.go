// Package tenancy runs loads whose clients differ: in their zones, tenants, roles and nodes. Each runs on new nodes, is audited,
// and is set beside a rival: direct connections, PgBouncer, nodes that merge nothing, or the same load with like clients.
//
// A request is a pure function of the seed and its token, so the audit can compare every stored row with what was sent.
package tenancy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // the clients' zones

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

// Spec describes a load. Shares are fractions of all requests.
type Spec struct {
	Seed    uint64  `default:"1" help:"Seed of the clients' zones, drivers and tenants, and of all rows."`
	Clients int     `default:"1000" help:"Connections that send requests."`
	Rate    float64 `help:"Requests a second from all clients together; 0 sends each as soon as the last is answered."`

	Zones   int    `default:"1" help:"Time zones that the clients are in."`
	Times   string `default:"exact" enum:"exact,local" help:"Clients send times in binary or with an offset, or as text without one: ${enum}."`
	Tenants int    `default:"1" help:"Schemas, each with a table of the same name."`
	Path    bool   `help:"Each client keeps to one tenant, by its search_path. Otherwise each request names any schema."`
	By      string `default:"login" enum:"login,set" help:"How clients give their zone and path: ${enum}."`
	Roles   int    `default:"1" help:"Roles that clients log in as. They have like rights, through the role carpoolbench_app."`

	Bad          float64 `default:"0.01" help:"Share of inserts that break a check."`
	Reads        float64 `default:"0.01" help:"Share of reads of the client's last row."`
	Transactions float64 `default:"0.01" help:"Share of transactions, which insert a row and read it."`
	Reconnect    bool    `help:"Make a new connection for each request."`

	DDL   time.Duration `name:"ddl" help:"Make, alter or drop another table this often."`
	Quiet int           `help:"Further clients, each with ten requests a second, on a tenant of their own, and a role if there are several. The latency is theirs."`

	WarmUp   time.Duration `default:"5s" help:"Time from the first request to the measurement."`
	Duration time.Duration `default:"10s" help:"Length of each measurement."`
}

func (s Spec) check() error {
	switch {
	case min(s.Clients, s.Zones, s.Tenants, s.Roles) < 1 || s.Duration <= 0:
		return errors.New("there must be a client, a zone, a tenant, a role, and a time to measure")
	case s.Zones > len(zones):
		return fmt.Errorf("there may be %d zones at most", len(zones))
	case !(min(s.Bad, s.Reads, s.Transactions) >= 0 && s.Bad+s.Reads+s.Transactions <= 1):
		return errors.New("the shares must not be negative, or add up to more than 1")
	case !(s.Rate >= 0) || s.Quiet < 0 || s.DDL < 0 || s.WarmUp < 0:
		return errors.New("--rate, --quiet, --ddl and --warm-up cannot be negative")
	}
	return nil
}

// alike returns the load without what makes it hard. If it has quiet clients, that is all others.
func (s Spec) alike() Spec {
	if s.Quiet > 0 {
		s.Clients = 0
	} else {
		s.Zones, s.Roles = 1, 1
	}
	return s
}

// tables counts the quiet clients' too, which is the last.
func (s Spec) tables() int { return s.Tenants + min(s.Quiet, 1) }

func (s Spec) roleNames() (names []string) {
	for n := range s.Roles + min(s.Quiet, 1) {
		names = append(names, roleName(n))
	}
	return names
}

func schemaName(tenant int) string { return fmt.Sprint("carpoolbench_t", tenant) }

func roleName(role int) string { return fmt.Sprint("carpoolbench_r", role) }

var zones = []string{
	"America/New_York", "Europe/Berlin", "Asia/Kolkata", "America/Los_Angeles", "Asia/Tokyo", "Australia/Adelaide",
	"America/Sao_Paulo", "Europe/London", "Asia/Kathmandu", "Africa/Nairobi", "Pacific/Auckland", "America/St_Johns",
}

// Each client has one of the ways in which drivers send a statement. Only the first prepares it, and sends binary values.
var drivers = []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol}

// identity is what sets one client apart.
type identity struct {
	zone         *time.Location
	tenant, role int
	quiet        bool
	driver       pgx.QueryExecMode
	asksTime     bool // its inserts return their time too
}

// identities draws the clients, with the quiet ones last. Each tenant and role gets one before any gets more.
func (s Spec) identities() (all []identity, _ error) {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	var places []*time.Location
	for _, i := range random.Perm(len(zones))[:s.Zones] {
		place, err := time.LoadLocation(zones[i])
		if err != nil {
			return nil, err
		}
		places = append(places, place)
	}
	for n := range s.Clients + s.Quiet {
		id := identity{tenant: n, role: n, quiet: n >= s.Clients, asksTime: random.IntN(3) == 0}
		id.zone, id.driver = places[random.IntN(s.Zones)], drivers[random.IntN(len(drivers))]
		if n >= s.Tenants {
			id.tenant = skewed(random, s.Tenants)
		}
		if n >= s.Roles {
			id.role = skewed(random, s.Roles)
		}
		if id.quiet {
			id.tenant = s.Tenants
		}
		if id.quiet && s.Roles > 1 {
			id.role = s.Roles
		}
		all = append(all, id)
	}
	return all, nil
}

// skewed gives the first hundredth of the numbers a tenth of the draws.
func skewed(random *rand.Rand, n int) int {
	u := random.Float64()
	return int(u * u * float64(n))
}

type kind uint8

const (
	insert kind = iota
	badInsert
	read
	transaction
)

// request is what one attempt sends. A read uses only its kind.
type request struct {
	kind   kind
	tenant int
	at     time.Time
	note   string
}

var (
	// No zone changes its offset within a week of these, so a local time names one moment.
	seasons = []time.Time{time.Date(2025, 1, 15, 0, 0, 0, 0, time.UTC), time.Date(2025, 7, 15, 0, 0, 0, 0, time.UTC)}
	filler  = strings.Repeat("The quick brown fox jumps over the lazy dog. ", 8)
)

func (s Spec) request(id *identity, token record.Token) request {
	random := rand.New(rand.NewPCG(s.Seed, uint64(token)+1))
	r := request{tenant: id.tenant, note: fmt.Sprint(uint64(token), filler[:20+random.IntN(len(filler)-20)])}
	r.at = seasons[random.IntN(len(seasons))].Add(time.Duration(random.Int64N(7*24*time.Hour.Microseconds())) * time.Microsecond)
	if !s.Path && !id.quiet {
		r.tenant = skewed(random, s.Tenants)
	}
	u := random.Float64()
	r.kind = kind(1 + slices.IndexFunc([]float64{s.Bad, s.Bad + s.Reads, s.Bad + s.Reads + s.Transactions}, func(edge float64) bool { return u < edge }))
	if r.kind == badInsert {
		r.note = ""
	}
	return r
}
