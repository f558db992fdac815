package tenancy

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
)

// Target is where a load is sent.
type Target string

// The targets.
const (
	Nodes     Target = "pgcarpool"
	Direct    Target = "direct"
	PgBouncer Target = "pgbouncer"
	Unmerged  Target = "unmerged" // nodes with merging off
	Alike     Target = "alike"    // nodes whose clients have one zone and one role, or only the quiet ones
	Nothing   Target = "nothing"
)

// Options are a load, its site, and its rival.
type Options struct {
	Spec    Spec            `embed:""`
	Cluster cluster.Options `embed:""`

	Beside    Target `default:"direct" enum:"direct,pgbouncer,unmerged,alike,nothing" help:"The rival: ${enum}."`
	Backends  int    `default:"96" help:"Backends of all nodes together, or of PgBouncer."`
	Direct    int    `default:"250" help:"The most clients that connect directly."`
	PgBouncer string `name:"pgbouncer" default:"pgbouncer" env:"PGBOUNCER" help:"The PgBouncer to run, as one process for each node."`
}

// Named is a load with its flags, and with further ones that fit it to four cores.
type Named struct{ Name, Flags, Small string }

// Catalog returns the loads.
func Catalog() []Named {
	const (
		zones      = "--proxies 48 --backends 400 --clients 4800 --rate 35000 --zones 3 --beside alike"
		fewerZones = "--proxies 12 --backends 48 --clients 600 --rate 4000"
		tenants    = "--proxies 1 --tenants 250 --clients 250 --path"
		reconnect  = "--proxies 1 --clients 64 --reconnect --reads 0 --transactions 0 --beside pgbouncer"
		flood      = "--proxies 1 --clients 2000 --quiet 20 --beside alike"
	)
	return []Named{
		{"zones", zones, fewerZones},
		{"zones-local", zones + " --times local", fewerZones},
		{"tenants-set", tenants + " --by set", ""},
		{"tenants-login", tenants, ""},
		{"many-tenants", "--proxies 1 --tenants 2000 --clients 2000 --path --by set --beside unmerged", "--tenants 1000 --clients 1000"},
		{"many-tables", "--proxies 1 --tenants 3000 --clients 1000 --beside unmerged", "--tenants 1500 --clients 500"},
		{"like-roles", "--proxies 1 --roles 50 --clients 1000 --beside alike", "--clients 500"},
		{"many-roles", "--proxies 1 --roles 1000 --clients 2000 --beside pgbouncer", "--roles 250 --clients 500"},
		{"ddl", "--proxies 1 --tenants 10000 --clients 64 --transactions 1 --reads 0 --bad 0 --ddl 200ms", "--tenants 2000 --clients 32"},
		{"far", "--proxies 1 --clients 200 --reads 0.5 --transactions 0.5 --bad 0 --round-trip 20ms --warm-up 1s --duration 2s --beside pgbouncer", "--warm-up 1s --duration 2s"},
		{"reconnect", reconnect, ""},
		{"reconnect-far", reconnect + " --round-trip 20ms", ""},
		{"flood-table", flood, "--clients 500"},
		{"flood-tenant", flood + " --path --by set", "--clients 500"},
		{"flood-role", flood + " --roles 2", "--clients 500"},
	}
}

// Choose returns the options for a load's name, which further flags may follow. Those win over the common flags, which win over the load's own.
func Choose(choice, common string, small bool) (o Options, _ error) {
	name, flags, _ := strings.Cut(strings.TrimSpace(choice), " ")
	all := Catalog()
	i := slices.IndexFunc(all, func(n Named) bool { return n.Name == name })
	if i < 0 {
		return o, fmt.Errorf("no load is called %q", name)
	}
	own := all[i].Flags
	if small {
		own += " --backends 32 --warm-up 3s --duration 5s " + all[i].Small
	}
	parser, err := kong.New(&o, kong.Name("carpoolbench tenancy 'LOAD"))
	if err != nil {
		return o, err
	}
	if _, err := parser.Parse(strings.Fields(own + " " + common + " " + flags)); err != nil {
		return o, err
	}
	return o, errors.Join(o.Spec.check(), o.check())
}

func (o Options) check() error {
	switch c := o.Cluster; {
	case c.Proxies < 1 || o.Backends < c.Proxies || o.Direct < 1:
		return errors.New("there must be a proxy, a backend for each, and a direct client")
	case c.Unmerged || c.SCRAM || c.StallEvery != 0:
		return errors.New("these loads take none of --unmerged, --scram and --stall-every")
	case o.Beside == PgBouncer && (o.Spec.Path || c.TLS):
		return errors.New("PgBouncer runs without TLS here, and keeps no search_path")
	case o.Beside == Direct && o.Spec.Path && o.Spec.Tenants > o.Direct:
		return errors.New("--direct must allow a connection for each tenant")
	}
	return nil
}
