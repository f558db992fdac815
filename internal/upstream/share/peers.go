package share

import (
	"context"
	"encoding/base64"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// The census also tells each node where the others take cancel requests. The server keeps 63 bytes of a name, which leaves
// 16 for a node's instance and address. An IPv4 address is in there, since the server may see only that of a NAT.
// An IPv6 one does not fit, and is taken to be the one that the server sees.
const instanceLen = 7

// Self is a node's number in cancel keys. Its methods are called with the Node locked.
type Self interface {
	NodeID() int
	// Avoid takes the other nodes' numbers, and may change this one's.
	Avoid(taken []int)
}

// Introduce has the census show a node's number, and the address at which it listens, if any.
func (n *Node) Introduce(self Self, listen netip.AddrPort) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self, n.listen = self, listen
}

// SetSiblings takes the instances of this process's pools, which have one number.
func (n *Node) SetSiblings(instances []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.siblings = instances
}

// isAmong reports whether a name in the census is that of one of some instances.
func isAmong(name string, instances []string) bool {
	instance, _, _ := strings.Cut(name, "@")
	return slices.Contains(instances, instance)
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

// meet reports whether the node has changed its number. It needs n.mu.
func (n *Node) meet(others map[string]other) (changed bool) {
	if n.setPeers(others); n.self == nil {
		return false
	}
	var taken []int
	for name, other := range others {
		if !isAmong(name, n.siblings) {
			taken = append(taken, other.id)
		}
	}
	before := n.self.NodeID()
	n.self.Avoid(taken)
	return n.self.NodeID() != before
}

// FindPeers reads which other nodes are connected to the server now. Callers share one query.
func (n *Node) FindPeers(ctx context.Context) error {
	_, err := n.searches.GetSince(ctx, struct{}{}, time.Now())
	return err
}

// searchGap keeps a flood of false cancel keys from keeping the server busy.
const searchGap = 50 * time.Millisecond

func (n *Node) search(struct{}) (map[string]other, error) {
	time.Sleep(searchGap)
	return n.readPeers(context.Background())
}

func (n *Node) readPeers(ctx context.Context) (map[string]other, error) {
	rows, err := n.query(ctx, censusSQL, "{}")
	if err != nil {
		return nil, err
	}
	c, err := readCensus(rows)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.setPeers(c.others(n.instance))
	return n.peers, err
}

// Peers returns the addresses of the other nodes that had a number at the last count.
func (n *Node) Peers(id int) (addresses []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, other := range n.peers {
		if other.id == id && other.address.IsValid() {
			addresses = append(addresses, other.address.String())
		}
	}
	return addresses
}

// Nodes returns how many were connected to the server at the last count, with this one.
func (n *Node) Nodes() int { return int(n.others.Load()) + 1 }

// setPeers needs n.mu.
func (n *Node) setPeers(others map[string]other) {
	for name, was := range n.peers {
		if was.peer {
			n.left[name] = time.Now()
		}
	}
	var peers int32
	present := map[string]bool{familyOf(n.instance): true}
	for name, other := range others {
		if other.peer {
			peers, present[familyOf(name)] = peers+1, true
		}
	}
	maps.DeleteFunc(n.left, func(name string, _ time.Time) bool { return present[familyOf(name)] })
	n.peers = others
	n.others.Store(peers)
}

// Instance tells this process from all others in the census.
func (n *Node) Instance() string { return n.instance }

// Namesakes returns how many other nodes with an ID are connected to the primary now. kin are the instances of this one.
func (n *Node) Namesakes(ctx context.Context, id int, kin []string) (count int, err error) {
	others, err := n.readPeers(ctx)
	for name, other := range others {
		if other.id == id && !isAmong(name, kin) {
			count++
		}
	}
	return count, err
}

// Succeed takes a predecessor's instance, and a number that no other process of the node has. It must come before the first dial returns.
func (n *Node) Succeed(instance string, seat int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(instance) == instanceLen {
		n.instance = familyOf(instance) + string(rune('a'+seat)) // the first process has capitals
	}
}

// familyOf returns what the names of one node's processes have in common.
func familyOf(name string) string { return name[:min(len(name), instanceLen-1)] }

// LastDeparture returns when the latest peer was first missed, or zero. One whose node still has a process does not count, since that answers for it.
func (n *Node) LastDeparture() (at time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, missed := range n.left {
		if missed.After(at) {
			at = missed
		}
	}
	return at
}

// ForgetDepartures takes the latest that has left nothing behind.
func (n *Node) ForgetDepartures(upTo time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.left, func(_ string, missed time.Time) bool { return !missed.After(upTo) })
}
