package scenario

import (
	"fmt"
	"strings"

	"github.com/alecthomas/kong"
)

// Named is a scenario given by its flags.
type Named struct{ Group, Name, Flags string }

const (
	bad   = "--bad 0.01 "
	fixed = bad + "--rate 70000 --no-ceiling "
	mixed = "--clients 256 "
)

// Catalog lists the scenarios behind the published figures.
func Catalog() []Named {
	return []Named{
		{"main", "headline", bad + "--search 25ms"},
		{"main", "clean", "--bulk"},
		{"main", "bad1", bad},
		{"main", "bad10", "--bad 0.1"},
		{"main", "upsert", bad + "--form upsert"},
		{"main", "simple", bad + "--mode simple"},
		{"main", "partitioned", bad + "--form partitioned"},
		{"main", "tables50", "--tables 50"},
		{"main", "fixed", fixed},
		{"main", "locks", fixed + "--held 0.0001"},
		{"main", "stalls", fixed + "--stall-every 100"},

		{"pooler", "alone", "--clients 1 --proxies 1"},
		{"pooler", "select1", "--clients 1 --proxies 1 --selects 1"},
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
		{"forms", "insert-only", bad + "--rights insert"},
		{"forms", "insert-sequence", bad + "--rights insert-sequence"},

		{"modes", "text", bad + "--mode text"},
		{"modes", "limit", bad + "--mode limit"},
		{"modes", "unnamed", bad + "--mode unnamed"},
		{"modes", "describe", bad + "--mode describe"},
		{"modes", "deallocate", bad + "--mode deallocate"},
		{"modes", "literal", bad + "--mode literal"},
		{"modes", "pipeline", bad + "--pipeline 4"},
		{"modes", "tls", bad + "--tls --scram"},

		{"sizes", "row50", "--payload 50 --large 0"},
		{"sizes", "row2k", "--payload 2000 --large 0"},
		{"sizes", "row32k", "--payload 32000 --large 0 --clients 512"},
		{"sizes", "row1m", "--payload 1000000 --large 0 --clients 64"},
		{"sizes", "beside1m", fixed + "--large 0.0002 --large-payload 1000000"},
		{"sizes", "clients8", "--clients 8"},
		{"sizes", "clients64", "--clients 64"},
		{"sizes", "clients512", "--clients 512"},

		{"adverse", "commit2ms", bad + "--pg-setting commit_delay=2000 --pg-setting commit_siblings=0 --direct 128,256"},
		{"adverse", "trip1ms", bad + "--round-trip 1ms --direct 128,256"},
		{"adverse", "locks-many", fixed + "--held 0.001"},

		{"scale", "proxies1", bad + "--proxies 1"},
		{"scale", "proxies16", bad + "--proxies 16 --max-backends 12"},
		{"scale", "fixed16", fixed + "--proxies 16 --max-backends 12"},
		{"scale", "tables1000", "--tables 1000 --roles 20 --rights writer --max-backends 64 --warm-up 10s"},
		{"scale", "roles100", "--roles 100 --rights writer --no-ceiling"},
		{"scale", "idle", fixed + "--idle 36000"},
		{"scale", "storm", fixed + "--storm 10000 --tls --scram"},
	}
}

// Choose returns the scenarios for a name or a group, which further flags may
// follow. Those win over the common flags, which win over the scenario's own.
func Choose(choice, common string) (chosen []Named, err error) {
	name, flags, _ := strings.Cut(strings.TrimSpace(choice), " ")
	for _, n := range Catalog() {
		if name == n.Name || name == n.Group {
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
