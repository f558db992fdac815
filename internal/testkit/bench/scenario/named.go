package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Named is a scenario given by its flags.
type Named struct{ Group, Name, Flags string }

const (
	bad   = "--no-bulk " // 1% of rows are bad by default
	clean = "--no-bulk --bad 0 "
	fixed = bad + "--rate 70000 --no-ceiling "
	only  = "--selects 0 --transactions 0 " // 1% is other work by default
	mixed = clean + only + "--clients 256 "
)

// Catalog lists the scenarios behind the published figures.
func Catalog() []Named {
	return append([]Named{
		{"main", "headline", "--search 25ms"},
		{"main", "clean", "--bad 0"},
		{"main", "bad1", ""},
		{"main", "bad10", "--bad 0.1"},
		{"main", "upsert", bad + "--form upsert"},
		{"main", "simple", bad + "--mode simple"},
		{"main", "partitioned", bad + "--form partitioned"},
		{"main", "tables50", clean + "--tables 50"},
		{"main", "fixed", fixed},
		{"main", "locks", fixed + "--held 0.0001"},
		{"main", "stalls", fixed + "--stall-every 100"},

		{"pooler", "alone", clean + only + "--clients 1 --proxies 1"},
		{"pooler", "select1", clean + only + "--clients 1 --proxies 1 --selects 1"},
		{"pooler", "selects", mixed + "--selects 1"},
		{"pooler", "transactions", mixed + "--transactions 1"},
		{"pooler", "half", bad + "--transactions 0.5"},

		{"forms", "plain", bad + "--form plain"},
		{"forms", "nokey", bad + "--form nokey"},
		{"forms", "nothing", bad + "--form nothing"},
		{"forms", "counter", bad + "--form counter"},
		{"forms", "temporal", bad + "--form temporal"},
		{"forms", "wide", bad + "--form wide"},
		{"forms", "contested", bad + "--contested 0.002"},
		{"forms", "insert-only", bad + only + "--rights insert"},
		{"forms", "insert-sequence", bad + only + "--rights insert-sequence"},

		{"modes", "text", bad + "--mode text"},
		{"modes", "limit", bad + "--mode limit"},
		{"modes", "unnamed", bad + "--mode unnamed"},
		{"modes", "describe", bad + "--mode describe"},
		{"modes", "deallocate", bad + "--mode deallocate"},
		{"modes", "literal", bad + "--mode literal"},
		{"modes", "pipeline", bad + only + "--pipeline 4"},
		{"modes", "tls", bad + "--tls --scram"},

		{"sizes", "row50", clean + "--payload 50 --large 0"},
		{"sizes", "row2k", clean + "--payload 2000 --large 0"},
		{"sizes", "row32k", clean + "--payload 32000 --large 0 --clients 512"},
		{"sizes", "row1m", clean + "--payload 1000000 --large 0 --clients 64"},
		{"sizes", "beside1m", fixed + "--large 0.0002 --large-payload 1000000"},
		{"sizes", "clients8", clean + "--clients 8"},
		{"sizes", "clients64", clean + "--clients 64"},
		{"sizes", "clients512", clean + "--clients 512"},

		{"adverse", "commit2ms", bad + "--pg-setting commit_delay=2000 --pg-setting commit_siblings=0 --direct 128,256"},
		{"adverse", "trip1ms", bad + "--round-trip 1ms --direct 128,256"},
		{"adverse", "locks-many", fixed + "--held 0.001"},

		{"scale", "proxies1", bad + "--proxies 1"},
		{"scale", "proxies16", bad + "--proxies 16"},
		{"scale", "fixed16", fixed + "--proxies 16"},
		{"scale", "tables1000", clean + "--tables 1000 --roles 20 --rights writer --max-backends 64 --warm-up 10s"},
		{"scale", "roles100", clean + "--roles 100 --rights writer --no-ceiling"},
		{"scale", "idle", fixed + "--idle 36000"},
		{"scale", "storm", fixed + "--storm 10000 --tls --scram"},
		{"scale", "surge", fixed + "--rate 1000 --clients 100 --surge 18000 --duration 40s --every 2s"},
	}, loads()...)
}

// loads lists the loads that must never be much slower than with merging off, or than their plainest equivalent.
func loads() (all []Named) {
	const brief = only + "--no-bulk --unmerged --clients 1000 --direct 64 --warm-up 1s --duration 3s --step 2s "
	const partitions = " --read-back 0 --pg-setting max_locks_per_transaction=512"
	group := func(group, common string, loads ...string) {
		for _, load := range loads {
			name, flags, _ := strings.Cut(load, " ")
			if slices.Contains(workload.Forms(), name) {
				flags = "--form " + name + " " + flags
			}
			all = append(all, Named{"loads/" + group, name, brief + common + flags})
		}
	}
	group("cliffs", "", "set-literal", "where-literal", "returning-literal", "beside-literals --disturb literals --beside returning",
		"case-blind", "rounding", "not-enforced", "period", "char-parent", "stale-statistics", "seg", "costly --duration 10s",
		"index --disturb index --beside returning", "attach --form daily400 --disturb attach --beside daily400 --warm-up 4s"+partitions)
	group("upserts", "--repeats 0.5 ", "gorm", "ent", "limiter", "drizzle", "sqlalchemy", "to-timestamp", "skewed --form counter")
	group("code", "--bad 0.01 ", "uuid7", "computed", "audited", "notifying", "appended", "looked-up", "with", "tallied", "touched --proxy-flag=--share-transaction=history_0")
	group("keyed", "--bad 0.01 ", "heartbeat", "increment", "dequeue --queue 2000000")
	group("units", "--bad 0.01 ", "three-rows", "outbox")
	group("spellings", "--beside returning ", "prisma", "prisma-upsert --beside upsert",
		"close --mode close --beside returning/prepared", "flush --mode flush --beside returning/prepared", "unsynced --mode unsynced --beside returning/describe",
		"nulls --beside no-nulls", "sparse --beside dense", "expressions", "select", "function --beside generated", "plpgsql --beside generated", "tenants", "paths")
	for _, n := range []Named{ // these take minutes, or need an extension that PostgreSQL does not ship
		{"long", "daily480", "--rate 22000 --duration 90s --no-ceiling" + partitions},
		{"long", "daily5000", "--beside daily --warm-up 5s" + partitions},
		{"postgis", "postgis", "--beside point --proxy-flag=--quiet-extensions=postgis"},
	} {
		all = append(all, Named{n.Group, n.Name, brief + "--form " + n.Name + " " + n.Flags})
	}
	return all
}

// Choose returns the scenarios for a name or a group, which further flags may
// follow. Those win over the common flags, which win over the scenario's own.
func Choose(choice, common string) (chosen []Named, err error) {
	name, flags, _ := strings.Cut(strings.TrimSpace(choice), " ")
	for _, n := range Catalog() {
		if name == n.Name || slices.Contains(strings.Split(n.Group, "/"), name) {
			chosen = append(chosen, Named{n.Group, strings.TrimSpace(n.Name + " " + flags), n.Flags + " " + common + " " + flags})
		}
	}
	if chosen == nil {
		return nil, fmt.Errorf("no scenario or group is called %q", name)
	}
	return chosen, nil
}

// Parse reads options from flags, which are split at spaces. A later flag wins.
func Parse(flags string) (Options, error) {
	var o Options
	parser, err := kong.New(&o, kong.NoDefaultHelp())
	if err != nil {
		return o, err
	}
	if _, err := parser.Parse(strings.Fields(flags)); err != nil {
		return o, err
	}
	return o, o.check()
}
