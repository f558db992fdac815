package pool

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Nodes share nothing but the server. Each shows what it holds and claims in the application_name of its Own
// backend, which every role may see, and reads the others' there. That is a census. It also tells which of the
// node's own backends still have a process.

const (
	censusInterval = time.Second
	censusPerNode  = 30 * time.Millisecond  // more, so that many nodes together ask about 30 times a second
	hurriedCensus  = 200 * time.Millisecond // while a backend lingers, or another node has yet to make room

	// missedFor is how long an open backend's process must be gone before its link counts as half open.
	// On a sound link the server's own last words arrive sooner.
	missedFor = 2 * time.Second

	nodePrefix = "pgcarpool node "
	nodeFormat = nodePrefix + "%d %s holds %d claims %d"
	maxFormat  = " max %d" // follows if the node has a max-backends
)

// ConnectionsSQL gives the members of a JSON object for Connections.
const ConnectionsSQL = `'Allowed', pg_catalog.current_setting('max_connections')::int
	- pg_catalog.current_setting('superuser_reserved_connections')::int
	- COALESCE(pg_catalog.current_setting('reserved_connections', true)::int, 0),
'InUse', (SELECT pg_catalog.count(*) FROM pg_catalog.pg_stat_get_activity(NULL) WHERE datid IS NOT NULL AND usesysid IS NOT NULL)`

// Connections is how many the server allows to ordinary roles, and how many it has.
type Connections struct{ Allowed, InUse int }

const (
	nameSQL   = "SELECT pg_catalog.set_config('application_name', $1, false)"
	censusSQL = `SELECT pg_catalog.json_build_object(` + ConnectionsSQL + `,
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

// node is what another node shows. One with a given max-backends claims 0.
type node struct {
	id, holds, claims int
	most              int // its max-backends, or 0
	peer              bool
	address           netip.AddrPort // of a peer, if it shows one
}

func isNodeName(name string) bool { return strings.HasPrefix(name, nodePrefix) }

// others returns the nodes but for one. A node that shows on several backends counts with its highest figures.
func (c *census) others(self string) map[string]node {
	nodes := map[string]node{}
	for _, shown := range c.Nodes {
		n, instance := node{peer: shown.Peer}, ""
		if read, _ := fmt.Sscanf(shown.Name, nodeFormat+maxFormat, &n.id, &instance, &n.holds, &n.claims, &n.most); read >= 4 && !strings.HasPrefix(instance, self) {
			if !shown.Peer {
				instance = "stranger " + instance // who may have copied a node's name
			}
			n.holds, n.claims = max(n.holds, nodes[instance].holds), max(n.claims, nodes[instance].claims)
			n.most = max(n.most, nodes[instance].most)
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

func (p *Pool) askForCensus() { p.monitor.Hurry() }

// takeCensus shows this node's figures, reads the others', and returns when to do so again.
func (p *Pool) takeCensus(conn *backend.Conn) (next time.Duration, err error) {
	ctx, cancel := context.WithTimeout(p.ctx, p.upstream.Config().ConnectTimeout)
	defer cancel()
	for range 3 { // a new ID or claim is shown at once, and the claim is then granted
		name, asked, pids := p.describe(conn)
		if conn.Param(settings.ApplicationName) != name {
			_, err = conn.QueryPrepared(ctx, nameSQL, name)
		}
		var rows [][]string
		if err == nil {
			rows, err = conn.QueryPrepared(ctx, censusSQL, pids)
		}
		if e, refused := wire.Refusal(err); refused && e.Class() == "42" {
			p.applyNoCensus(e)
			return time.Minute, nil
		} else if err != nil {
			return 0, fmt.Errorf("count the server's connections: %w", err)
		}
		c, err := readCensus(rows)
		if err != nil {
			return 0, err
		}
		if next = p.applyCensus(&c, asked); next > 0 {
			return next, nil
		}
	}
	return hurriedCensus, nil
}

// describe returns this node's name for own to show, and the slots that have a process, with their IDs as an array.
func (p *Pool) describe(own *backend.Conn) (name string, asked []*slot, pids string) {
	p.mu.Lock()
	defer p.unlock()
	var list []string
	for _, s := range p.slots {
		if s.named = s.named || s.conn == own; s.conn != nil && p.current(s) {
			asked, list = append(asked, s), append(list, fmt.Sprint(s.conn.PID))
		}
	}
	id, instance := p.identity(own.LocalIP())
	name = fmt.Sprintf(nodeFormat, id, instance, len(asked), p.claim.shown)
	if most := p.config.MaxBackends; most != 0 {
		name = fmt.Sprintf(nodeFormat+maxFormat, id, instance, len(asked), 0, min(most, mostAutomatic))
	}
	return name, asked, "{" + strings.Join(list, ",") + "}"
}

// applyCensus returns when the next is due: 0 if the node has raised its claim or changed its ID.
func (p *Pool) applyCensus(c *census, asked []*slot) (next time.Duration) {
	p.mu.Lock()
	defer p.unlock()
	defer p.resize()
	now, others := time.Now(), c.others(p.instance)
	p.budget.rescues = c.Prepares || c.Standbys && p.config.MaxBackends != 0
	p.serverHasRoom = room(c.Connections, 0) > 0
	for _, s := range asked {
		if !slices.Contains(c.Alive, s.conn.PID) && slices.Contains(p.slots, s) {
			p.missProcess(s, now)
		}
	}
	if p.meet(others) {
		return 0
	}
	next = censusInterval + time.Duration(len(others))*censusPerNode
	if p.count(func(s *slot) bool { return s.state == lingering }) > 0 {
		next = hurriedCensus
	}
	if p.config.MaxBackends != 0 {
		return next
	}
	share, free := shareOf(c.Connections, len(c.Alive), others)
	switch p.claim = p.claim.revised(min(share, free)); {
	case p.claim.granted < p.claim.shown:
		return 0
	case free < share:
		return hurriedCensus + time.Duration(len(others))*censusPerNode
	}
	return next
}

// missProcess acts on a slot whose process has ended.
func (p *Pool) missProcess(s *slot, now time.Time) {
	switch {
	case s.state == lingering:
		p.removeSlot(s)
	case s.state == idle:
		p.closeIdle(func(other *slot) bool { return other == s })
	case s.missed.IsZero():
		s.missed = now
	case s.state == leased && now.Sub(s.missed) > missedFor:
		conn := s.conn
		p.workers.Go(func() {
			p.noteUnreadEnd(s, conn)
			conn.Close()
		})
	}
}

// applyNoCensus lets a node work whose own role may not see the server's processes.
func (p *Pool) applyNoCensus(cause error) {
	p.mu.Lock()
	defer p.unlock()
	p.closeSlots(func(s *slot) bool { return s.state == lingering })
	if p.config.MaxBackends == 0 && p.claim.granted != uncountedSize {
		p.note(slog.LevelWarn, "cannot count the server's connections; set max-backends", "backends", uncountedSize, "error", cause)
		p.claim = claim{uncountedSize, uncountedSize}
	}
	p.resize()
}
