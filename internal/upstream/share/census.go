package share

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// Nodes share nothing but the server. Each shows what it holds and claims in the application_name of its Own
// backend, which every role may see, and reads the others' there. That is a census. It also tells which of the
// node's own backends still have a process.

const (
	censusInterval = time.Second
	censusPerNode  = 30 * time.Millisecond // more, so that many nodes together ask about 30 times a second
	// HurriedCensus is the interval while a backend lingers, or another node has yet to make room.
	HurriedCensus = 200 * time.Millisecond

	nodePrefix = backend.NodePrefix
	nodeFormat = nodePrefix + "%d %s holds %d claims %d"
	maxFormat  = " max %d" // follows if the node has a max-backends

	longestName = 63
)

// Connections is how many the server allows to ordinary roles, and how many it has.
type Connections struct{ Allowed, InUse int }

const (
	nameSQL   = "SELECT pg_catalog.set_config('application_name', $1, false)"
	censusSQL = `SELECT pg_catalog.json_build_object('Allowed', pg_catalog.current_setting('max_connections')::int
	- pg_catalog.current_setting('superuser_reserved_connections')::int
	- COALESCE(pg_catalog.current_setting('reserved_connections', true)::int, 0),
'InUse', pg_catalog.count(*) FILTER (WHERE datid IS NOT NULL AND usesysid IS NOT NULL),
'Prepares', pg_catalog.current_setting('max_prepared_transactions') <> '0',
'Standbys', pg_catalog.current_setting('synchronous_standby_names') <> '',
'Alive', pg_catalog.json_agg(pid) FILTER (WHERE pid = ANY ($1::int[])),
'Nodes', pg_catalog.json_agg(pg_catalog.json_build_object('Name', application_name, 'From', client_addr,
	'Peer', usesysid = pg_catalog.to_regrole(pg_catalog.quote_ident(SESSION_USER))))
	FILTER (WHERE pg_catalog.starts_with(application_name, '` + nodePrefix + `')))
FROM pg_catalog.pg_stat_get_activity(NULL)`
)

type census struct {
	Connections
	Prepares bool
	Standbys bool // commits wait for them
	Alive    []uint32
	Nodes    []struct {
		Name string
		From netip.Addr
		Peer bool // it has the same role as this node, so no stranger can have chosen the name
	}
}

// other is what another node shows. One with a given max-backends claims 0.
type other struct {
	id, holds, claims int
	most              int // its max-backends, or 0
	lacks             ledger.Marks
	peer              bool
	address           netip.AddrPort // of a peer, if it shows one
}

// IsNodeName reports whether an application_name shows a node.
func IsNodeName(name string) bool { return strings.HasPrefix(name, nodePrefix) }

// Overclaims reports whether one of this node's earlier names claims more than it does now, or shows a lack that has ended.
// The others would go on leaving it that much.
func (n *Node) Overclaims(name string) bool {
	var shown other
	var instance string
	_, _ = fmt.Sscanf(name, nodeFormat, &shown.id, &instance, &shown.holds, &shown.claims) // any other name claims nothing
	n.mu.Lock()
	defer n.mu.Unlock()
	return shown.claims > n.claim.shown || IsNodeName(name) && readLack(name)&^n.lacks != 0
}

// others returns the nodes but for one. A node that shows on several backends counts with its highest figures.
func (c *census) others(self string) map[string]other {
	nodes := map[string]other{}
	for _, shown := range c.Nodes {
		n, instance := other{peer: shown.Peer}, ""
		if read, _ := fmt.Sscanf(shown.Name, nodeFormat+maxFormat, &n.id, &instance, &n.holds, &n.claims, &n.most); read >= 4 && !strings.HasPrefix(instance, self) {
			if !shown.Peer {
				instance = "stranger " + instance // who may have copied a node's name
			}
			n.holds, n.claims = max(n.holds, nodes[instance].holds), max(n.claims, nodes[instance].claims)
			n.most, n.lacks = max(n.most, nodes[instance].most), readLack(shown.Name)|nodes[instance].lacks
			if n.address = nodes[instance].address; shown.Peer {
				n.address = readAddress(instance, shown.From)
			}
			nodes[instance] = n
		}
	}
	return nodes
}

func readCensus(rows [][]string) (c census, err error) {
	return c, json.Unmarshal([]byte(rows[0][0]), &c)
}

// Count is the outcome of a census.
type Count struct {
	Alive []uint32      // those of the node's backends that have a process
	Next  time.Duration // until the next is due: 0 if the node has raised its claim or changed its ID, which it must show at once
}

// TakeCensus shows this node's figures on own, and reads the others'. pids are those of the node's backends.
// If its role may not see the server's processes, the error is ErrUncounted.
func (n *Node) TakeCensus(ctx context.Context, own *backend.Conn, pids []uint32) (_ Count, err error) {
	if name := n.name(own.LocalIP(), len(pids)); own.Param(settings.ApplicationName) != name {
		_, err = own.QueryPrepared(ctx, nameSQL, name)
	}
	var rows [][]string
	if err == nil {
		var list []string
		for _, pid := range pids {
			list = append(list, fmt.Sprint(pid))
		}
		rows, err = own.QueryPrepared(ctx, censusSQL, "{"+strings.Join(list, ",")+"}")
	}
	if e, refused := wire.Refusal(err); refused && e.Class() == "42" {
		n.doWithout(e)
		return Count{}, ErrUncounted
	} else if err != nil {
		return Count{}, fmt.Errorf("count the server's connections: %w", err)
	}
	c, err := readCensus(rows)
	if err != nil {
		return Count{}, err
	}
	n.noteServer(own.Generation, time.Now())
	return Count{c.Alive, n.apply(&c, time.Now())}, nil
}

// ErrUncounted says that the node works on without a census.
var ErrUncounted = errors.New("the server's connections cannot be counted")

// name returns what the node shows, if it reaches the server from an address and holds so many backends.
func (n *Node) name(local netip.Addr, holds int) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	id, instance := 0, n.instance
	if n.self != nil {
		id, instance = n.self.NodeID(), instance+"@"+spellAddress(n.listen, local)
	}
	name := fmt.Sprintf(nodeFormat, id, instance, holds, n.claim.shown)
	if most := n.given(); most != 0 {
		name = fmt.Sprintf(nodeFormat+maxFormat, id, instance, holds, 0, min(most, MostAutomatic))
	}
	if n.lacks != 0 && len(name) < longestName {
		name += string(ledger.MarkLetters[bits.TrailingZeros64(uint64(n.lacks))])
	}
	return name
}

// readLack returns what the letter at the end of a name stands for, if it has one.
func readLack(name string) ledger.Marks {
	if i := strings.IndexByte(ledger.MarkLetters, name[len(name)-1]); i >= 0 {
		return 1 << i
	}
	return 0
}

// noteServer takes the generation of the server on which a census was taken.
func (n *Node) noteServer(generation uint64, now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reunion.note(generation, n.Nodes(), n.claim.shown, now)
}

// apply returns Count.Next.
func (n *Node) apply(c *census, now time.Time) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	others := c.others(n.instance)
	n.rescues, n.serverHasRoom = c.Prepares || c.Standbys && n.given() != 0, room(c.Connections, 0) > 0
	n.lacked = 0
	for _, other := range others {
		if other.peer {
			n.lacked |= other.lacks
		}
	}
	if n.meet(others) {
		return 0
	}
	spread := time.Duration(len(others)) * censusPerNode
	if n.given() != 0 {
		return censusInterval + spread
	}
	share, free := shareOf(c.Connections, len(c.Alive), others)
	switch n.claim = n.claim.revised(min(share, free, n.reunion.most(n.Nodes(), now))); {
	case n.claim.granted < n.claim.shown:
		return 0
	case free < share:
		return HurriedCensus + spread
	}
	return censusInterval + spread
}

func (n *Node) doWithout(cause error) {
	n.mu.Lock()
	news := n.given() == 0 && n.claim.granted != uncountedSize
	if news {
		n.claim = claim{uncountedSize, uncountedSize}
	}
	if n.mu.Unlock(); news {
		n.log.Warn("cannot count the server's connections; set max-backends", "backends", uncountedSize, "error", cause)
	}
}
