// Package share works out how many backends a process may have, beside the other nodes and the node's other processes.
// It gives the ledger one Limits. Its census also tells where the other nodes are.
package share

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/recent"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// Config is the limits of all the node's processes together. Each may be 0, for none.
type Config struct{ Backends, Database, Role int }

// Query runs a statement as the proxy's own user.
type Query func(ctx context.Context, sql string, args ...string) ([][]string, error)

// Node is one process among all that use a server. It is safe for concurrent use.
type Node struct {
	instance string // tells this process from all others
	query    Query
	log      *slog.Logger
	searches recent.Cache[struct{}, map[string]other]
	others   atomic.Int32 // the peers that have this node's role

	mu       sync.Mutex
	self     Self // nil until Introduce
	listen   netip.AddrPort
	siblings []string

	peers         map[string]other     // at the last census
	left          map[string]time.Time // when each peer was first missed
	serverHasRoom bool                 // see ledger.Limits
	rescues       bool
	lacks, lacked ledger.Marks // by this node, and by its peers

	config  Config
	claim   claim
	reunion reunion
	part    int // of config.Backends, or 0 for the whole
	parts   map[ledger.Scope]int
	senders int // replication connections, which have no slots
}

// NewNode returns one that has yet to take a census.
func NewNode(config Config, query Query, log *slog.Logger) *Node {
	n := &Node{instance: rand.Text()[:instanceLen], query: query, log: log, config: config, left: map[string]time.Time{}, claim: claim{leastAutomatic, leastAutomatic}}
	n.searches.MaxAge, n.searches.Capacity, n.searches.Load = time.Minute, 1, n.search
	return n
}

// Limits returns what this process may have now.
func (n *Node) Limits() ledger.Limits {
	n.mu.Lock()
	defer n.mu.Unlock()
	return ledger.Limits{
		Backends: n.ceiling(), Automatic: n.given() == 0, ServerHasRoom: n.serverHasRoom, Rescues: n.rescues, Nodes: n.Nodes(), Lacked: n.lacked,
		Database: n.config.Database, Role: n.config.Role, Parts: n.parts,
	}
}

// given returns this process's part of max-backends, or 0 if that is not set. It needs n.mu.
func (n *Node) given() int { return cmp.Or(n.part, n.config.Backends) }

// mostSenders returns how many replication connections a given max-backends allows. It needs n.mu.
func (n *Node) mostSenders() int { return max(n.part, n.config.Backends) / 4 }

// ceiling returns the budget. The server has places of its own for WAL senders, so one that is sized from it ignores them. It needs n.mu.
func (n *Node) ceiling() int {
	if limit := n.given(); limit > 0 {
		return max(limit-min(n.senders, n.mostSenders()), min(limit, leastAutomatic))
	}
	return n.claim.granted
}

// Reload takes new limits.
func (n *Node) Reload(config Config) { n.change(func() { n.config = config }) }

// change applies new limits or parts. A budget that becomes automatic starts from what it was.
func (n *Node) change(apply func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	before := n.ceiling()
	wasGiven := n.given() != 0
	if apply(); wasGiven && n.given() == 0 {
		n.claim = claim{before, before}
	}
}

// NoteLack takes what the next census is to show.
func (n *Node) NoteLack(lacks ledger.Marks) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lacks = lacks
}

// CountSenders follows the opening or closing of replication connections.
func (n *Node) CountSenders(change int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.senders += change
}

// SendersFit reports whether max-backends has room for those now, beside so many backends, and whether it ever will.
func (n *Node) SendersFit(backends int) (now, ever bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.given() == 0 {
		return true, true
	}
	ever = n.senders <= n.mostSenders()
	return ever && n.senders+backends <= n.given(), ever
}
