package pool

import (
	"context"
	"encoding/base64"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// The census also tells each node where the others take cancel requests. The server keeps 63 bytes of a name, which leaves
// 16 for a node's instance and address. An IPv4 address is in there, since the server may see only that of a NAT.
// An IPv6 one does not fit, and is taken to be the one that the server sees.
const instanceLen = 7

// Self is a node's number in cancel keys. Its methods are called with the pool locked.
type Self interface {
	NodeID() int
	// Avoid takes the other nodes' numbers, and may change this one's.
	Avoid(taken []int)
}

// Introduce has the pool show a node's number, and the address at which it listens, if any.
func (p *Pool) Introduce(self Self, listen netip.AddrPort) {
	p.mu.Lock()
	defer p.unlock()
	p.self, p.listen = self, listen
	p.askForCensus()
}

// SetSiblings takes the instances of this process's pools, which have one number.
func (p *Pool) SetSiblings(instances []string) {
	p.mu.Lock()
	defer p.unlock()
	p.siblings = instances
}

// isAmong reports whether a name in the census is that of one of some instances.
func isAmong(name string, instances []string) bool {
	instance, _, _ := strings.Cut(name, "@")
	return slices.Contains(instances, instance)
}

// identity takes the address from which the node reaches the server. It needs p.mu.
func (p *Pool) identity(local netip.Addr) (id int, instance string) {
	if p.self == nil {
		return 0, p.instance
	}
	return p.self.NodeID(), p.instance + "@" + spellAddress(p.listen, local)
}

func spellAddress(listen netip.AddrPort, local netip.Addr) string {
	ip := listen.Addr().Unmap()
	if !ip.IsValid() || ip.IsUnspecified() {
		ip = local
	}
	if !ip.Is4() {
		ip = netip.Addr{}
	}
	packed, _ := netip.AddrPortFrom(ip, listen.Port()).MarshalBinary() // never fails
	return base64.RawURLEncoding.EncodeToString(packed)
}

// readAddress returns the zero value if an instance shows none.
func readAddress(instance string, seen netip.Addr) (address netip.AddrPort) {
	_, spelt, _ := strings.Cut(instance, "@")
	packed, err := base64.RawURLEncoding.DecodeString(spelt)
	if err != nil || address.UnmarshalBinary(packed) != nil || address.Port() == 0 {
		return netip.AddrPort{}
	} else if !address.Addr().IsValid() {
		return netip.AddrPortFrom(seen, address.Port())
	}
	return address
}

// meet reports whether the node has changed its number. It needs p.mu.
func (p *Pool) meet(others map[string]node) (changed bool) {
	if p.peers = others; p.self == nil {
		return false
	}
	var taken []int
	for name, other := range others {
		if !isAmong(name, p.siblings) {
			taken = append(taken, other.id)
		}
	}
	before := p.self.NodeID()
	p.self.Avoid(taken)
	return p.self.NodeID() != before
}

// FindPeers reads which other nodes are connected to the server now. Callers share one query.
func (p *Pool) FindPeers(ctx context.Context) error {
	_, err := p.searches.GetSince(ctx, struct{}{}, time.Now())
	return err
}

// searchGap keeps a flood of false cancel keys from keeping the server busy.
const searchGap = 50 * time.Millisecond

func (p *Pool) search(struct{}) (map[string]node, error) {
	time.Sleep(searchGap)
	return p.readPeers(p.ctx)
}

func (p *Pool) readPeers(ctx context.Context) (map[string]node, error) {
	rows, err := p.queryOwnPrepared(ctx, censusSQL, "{}")
	if err != nil {
		return nil, err
	}
	c, err := readCensus(rows)
	p.mu.Lock()
	defer p.unlock()
	p.peers = c.others(p.instance)
	return p.peers, err
}

// Peers returns the addresses of the other nodes that had a number at the last count.
func (p *Pool) Peers(id int) (addresses []string) {
	p.mu.Lock()
	defer p.unlock()
	for _, other := range p.peers {
		if other.id == id && other.address.IsValid() {
			addresses = append(addresses, other.address.String())
		}
	}
	return addresses
}

// Nodes returns how many were connected to the server at the last count, with this one.
func (p *Pool) Nodes() int {
	p.mu.Lock()
	defer p.unlock()
	return p.nodes()
}

func (l *ledger) nodes() int {
	n := 1
	for _, other := range l.peers {
		n += one(other.peer)
	}
	return n
}

// Instance tells this process from all others in the census.
func (p *Pool) Instance() string { return p.instance }

// Namesakes returns how many other nodes with an ID are connected to the primary now. kin are the instances of this one.
func (p *Pool) Namesakes(ctx context.Context, id int, kin []string) (n int, err error) {
	others, err := p.readPeers(ctx)
	for name, other := range others {
		if other.id == id && !isAmong(name, kin) {
			n++
		}
	}
	return n, err
}
