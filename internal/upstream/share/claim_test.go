package share

import (
	"math/rand/v2"
	"net/netip"
	"testing"
)

// Nodes come one after another and take censuses in any order, each using all that it is granted at once.
func TestNodesNeverClaimMoreThanTheServerHas(t *testing.T) {
	for seed := range uint64(20) {
		for _, c := range []struct{ allowed, nodes, want int }{{97, 1, 88}, {97, 3, 29}, {397, 16, 22}, {397, 100, 3}, {997, 2, 100}} {
			random := rand.New(rand.NewPCG(seed, 0))
			claims, shown := make([]claim, c.nodes), map[string]other{}
			used := func() (n int) {
				for _, claim := range claims {
					n += claim.granted
				}
				return n
			}
			for range 60 * c.nodes {
				i := random.IntN(c.nodes)
				name, before := string(rune(i)), claims[i].granted
				if before == 0 {
					claims[i] = claim{leastAutomatic, leastAutomatic}
				}
				delete(shown, name)
				share, free := shareOf(Connections{c.allowed, used()}, claims[i].granted, shown)
				claims[i] = claims[i].revised(min(share, free))
				shown[name] = other{holds: claims[i].granted, claims: claims[i].shown, peer: true}
				if claims[i].granted > max(before, leastAutomatic) && used() > c.allowed {
					t.Fatalf("%+v: a node grew to %d, and all hold %d", c, claims[i].granted, used())
				}
			}
			if got := claims[0].granted; got < c.want || used() > c.allowed {
				t.Errorf("%+v: the first node has %d, and all %d", c, got, used())
			}
		}
	}
}

func TestOnlyAHigherClaimOfItsOwnIsOutdated(t *testing.T) {
	n := NewNode(Config{}, nil, nil)
	n.claim = claim{22, 22}
	present := n.name(netip.Addr{}, 1)
	n.claim = claim{88, 88}
	alone := n.name(netip.Addr{}, 1)
	n.claim = claim{22, 22}
	for name, want := range map[string]bool{alone: true, present: false, "pgcarpool": false} {
		if got := n.Overclaims(name); got != want {
			t.Errorf("%q: %t", name, got)
		}
	}
}
