package share

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

func TestAddressFitsInANodesName(t *testing.T) {
	for _, c := range []struct {
		listen, local, seen string
		peer                bool
		want                string
	}{
		{"10.0.0.7:65535", "10.0.0.8", "192.0.2.1", true, "10.0.0.7:65535"},
		{"[::]:6432", "10.0.0.8", "192.0.2.1", true, "10.0.0.8:6432"},
		{"[::]:6432", "2001:db8::7", "2001:db8::7", true, "[2001:db8::7]:6432"},
		{"[::]:0", "10.0.0.8", "10.0.0.8", true, "invalid AddrPort"},
		{"10.0.0.7:6432", "10.0.0.7", "10.0.0.7", false, "invalid AddrPort"},
	} {
		instance := strings.Repeat("A", instanceLen) + "@" + spellAddress(netip.MustParseAddrPort(c.listen), netip.MustParseAddr(c.local))
		name := fmt.Sprintf(nodeFormat+maxFormat, 255, instance, 9999, 0, MostAutomatic)
		read, err := readCensus([][]string{{fmt.Sprintf(`{"Nodes": [{"Name": %q, "From": %q, "Peer": %v}]}`, name, c.seen, c.peer)}})
		if got := read.others("B")[instance].address.String(); err != nil || got != c.want || len(name) > 63 {
			t.Errorf("%v: %q gives %s, and error %v", c, name, got, err)
		}
	}
}

func TestPeersReadWhatANodeLacks(t *testing.T) {
	for _, given := range []int{0, 24} {
		for i := range len(ledger.MarkLetters) {
			n, reader := NewNode(Config{Backends: given}, nil, nil), NewNode(Config{}, nil, nil)
			n.NoteLack(1 << i)
			name := n.name(netip.Addr{}, 3)
			for _, peer := range []bool{true, false} {
				read, err := readCensus([][]string{{fmt.Sprintf(`{"Nodes": [{"Name": %q, "Peer": %v}]}`, name, peer)}})
				reader.apply(&read, time.Now())
				if got := reader.Limits().Lacked; err != nil || peer && (got != 1<<i || read.others("-")[n.instance].most != given) || !peer && got != 0 {
					t.Fatalf("%q of a peer (%t) gives %b, and error %v", name, peer, got, err)
				}
			}
			if n.NoteLack(0); !n.Overclaims(name) {
				t.Fatalf("%q may stay on show", name)
			}
		}
	}
}

// Processes come, succeed one another and go. A departure counts exactly while a node has none left, until it is forgotten.
func TestDeparturesAreThoseOfWholeNodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	self := NewNode(Config{}, nil, nil)
	first, shown, missed := []*Node{self, NewNode(Config{}, nil, nil), NewNode(Config{}, nil, nil)}, map[string]other{}, map[int]bool{}
	processes := [3][2]bool{}
	for range 1000 {
		node, seat, process := random.IntN(3), random.IntN(2), NewNode(Config{}, nil, nil)
		process.Succeed(first[node].Instance(), seat)
		if processes[node][seat] = !processes[node][seat]; processes[node][seat] {
			shown[process.Instance()+"@x"] = other{peer: true}
		} else {
			delete(shown, process.Instance()+"@x")
		}
		self.setPeers(maps.Clone(shown))
		missed[node] = node != 0 && processes[node] == [2]bool{}
		if at := self.LastDeparture(); at.IsZero() == (missed[1] || missed[2]) {
			t.Fatalf("with the processes %v and the nodes %v missed, the last departure is %v", processes, missed, at)
		} else if random.IntN(4) == 0 {
			self.ForgetDepartures(at)
			clear(missed)
		}
	}
}
