// Package apps draws whole applications that mostly read: reads by key, an API in autocommit, an ORM, and a gateway under row security.
// Shared rows are a function of their key, and a row that changes belongs to one client, so each client knows what every answer must be.
package apps

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// Kinds are the names that Draw takes.
var Kinds = []string{"prepared", "unnamed", "simple", "api", "orm", "gateway"}

// protocol is the way in which a driver sends a statement.
type protocol int

const (
	prepared protocol = iota // by name, parsed once for each connection
	unnamed                  // parsed with each use
	simple                   // as a Query, with its values written in
)

// request is one kind of an application's requests.
type request struct {
	name   string
	weight int
	run    func(*client) error
}

// App is what a kind and a seed decide.
type App struct {
	kind      string
	seed      uint64
	skew      float64 // the exponent of the keys' Zipf distribution
	tenants   int
	protocols []protocol // which the clients take in turn
	requests  []request
}

// Draw returns an application of one of the Kinds.
func Draw(kind string, seed uint64) (App, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	between := func(least, most int) int { return least + random.IntN(most-least+1) }
	a := App{kind: kind, seed: seed, skew: 1.01 + random.Float64()/5, tenants: between(50, mostTenants), protocols: []protocol{prepared}}
	switch kind {
	case "prepared", "unnamed", "simple":
		a.protocols[0] = map[string]protocol{"prepared": prepared, "unnamed": unnamed, "simple": simple}[kind]
		a.requests = []request{{"by key", 1, (*client).readAccount}}
	case "api":
		a.protocols = []protocol{prepared, unnamed, simple, prepared, protocol(random.IntN(3))}
		a.requests = []request{
			{"by key", between(25, 45), (*client).readAccount},
			{"by email", between(5, 15), (*client).findAccount},
			{"list", between(10, 25), (*client).listPurchases},
			{"join", between(10, 20), (*client).readPurchase},
			{"count", between(2, 6), (*client).countPurchases},
			{"own row", between(5, 10), (*client).readProfile},
			{"update", between(2, 6), (*client).updateProfile},
			{"insert", between(3, 8), (*client).insertEvent},
		}
	case "orm":
		a.requests = []request{
			{"find", between(35, 50), (*client).findModel},
			{"preload", between(15, 30), (*client).preload},
			{"reload", between(8, 15), (*client).reload},
			{"save", between(4, 10), (*client).save},
			{"create", between(3, 8), (*client).create},
		}
	case "gateway":
		a.protocols = []protocol{prepared, prepared, prepared, unnamed}
		a.requests = []request{
			{"list", between(25, 45), (*client).listDocuments},
			{"by key", between(25, 45), (*client).readDocument},
			{"anonymous", between(5, 15), (*client).browse},
			{"post", between(5, 15), (*client).postRemark},
		}
	default:
		return a, fmt.Errorf("%q is none of %s", kind, strings.Join(Kinds, ", "))
	}
	return a, nil
}

func (a App) totalWeight() (total int) {
	for _, r := range a.requests {
		total += r.weight
	}
	return total
}

// pick returns a request, by the weights.
func (a App) pick(random *rand.Rand) request {
	i, left := 0, random.IntN(a.totalWeight())
	for ; left >= a.requests[i].weight; i++ {
		left -= a.requests[i].weight
	}
	return a.requests[i]
}

func (a App) String() string {
	var shares []string
	for _, r := range a.requests {
		shares = append(shares, fmt.Sprintf("%d%% %s", 100*r.weight/a.totalWeight(), r.name))
	}
	return fmt.Sprintf("%s, seed %d: skew %.2f; %s", a.kind, a.seed, a.skew, strings.Join(shares, ", "))
}
