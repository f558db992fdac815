// Package orders pauses and resumes all the nodes of a cluster at once.
//
// Nodes share nothing but the server, so an order is kept there: as a setting of the proxy's role in template0, where nobody logs in.
// Any role may write its own, and it outlasts a restart and a failover. Each process reads it before it uses a primary and at each
// health check, and takes an advisory lock once it has obeyed. See journal/acting-in-an-outage.md and journal/orders.md.
package orders

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// order is the operator's latest word. The zero value is none.
type order struct {
	pauses bool
	at     int64 // in microseconds, and later than any before it
}

const orderFormat = "pgcarpool paused %t at %d"

func (o order) String() string { return fmt.Sprintf(orderFormat, o.pauses, o.at) }

// parse returns none for a setting that a node has not made. The bound moves, so that every order can be followed by a later one.
func parse(setting string) (o order) {
	if _, err := fmt.Sscanf(setting, "application_name="+orderFormat, &o.pauses, &o.at); err != nil || o.at > time.Now().AddDate(100, 0, 0).UnixMicro() {
		return order{}
	}
	return o
}

// key is the second integer of the advisory lock that says that o has been obeyed.
func (o order) key() int64 { return o.at % (1 << 31) }

const (
	// readSQL takes the role's name, or "" for the backend's own. Only template0 has an order, under whatever OID.
	readSQL = `SELECT pg_catalog.unnest(setconfig) FROM pg_catalog.pg_db_role_setting
WHERE pg_catalog.oideq(setrole, pg_catalog.to_regrole(pg_catalog.quote_ident(COALESCE(NULLIF($1, ''), SESSION_USER))))`
	impatientSQL = "SELECT FROM pg_catalog.set_config('lock_timeout', '10', true) LIMIT 1 OFFSET 1"

	// A standby that is away must not hold an order up.
	writeSQL = "BEGIN READ WRITE; " + backend.Alike + `SET LOCAL synchronous_commit = local;
ALTER ROLE SESSION_USER IN DATABASE template0 SET application_name = '%s';
SELECT xmin FROM pg_db_role_setting WHERE 'application_name=%[1]s' = ANY (setconfig)`

	// obeyedSQL falls back on a key that no other role could have taken ahead.
	obeyedSQL = "SELECT pg_catalog.pg_try_advisory_lock_shared(1885823842, %[1]d) OR pg_catalog.pg_try_advisory_lock_shared(%[2]d, %[1]d)"

	nameSQL = "SELECT pg_catalog.set_config('application_name', $1, false)"

	// linkPrefix begins the name of an own backend that the census has not named. The fourth word of either is the process's instance.
	linkPrefix = "pgcarpool link of "
)

// Pool is what a Follower steers.
type Pool interface {
	Hold()
	Pause(context.Context) (ended int, err error)
	Resume()
	OutlastStrays(context.Context) error
	Hurry()
	Node() *share.Node
	Context() context.Context
	Paused() bool
	PausedSince() time.Time
	Deaf() bool
	WithOwn(context.Context, func(context.Context, *backend.Conn) error) error
	HoldUnlessHeard(hasRead bool)
	StandIn(context.Context, func(c *backend.Conn, spare func() bool))
}

// Follower obeys orders for one process, and gives them. It is safe for concurrent use.
type Follower struct {
	hosts *primary.Upstream
	log   *slog.Logger
	wired chan struct{} // closed once pool is set
	pool  Pool

	mu        sync.Mutex
	heardOn   place     // where it has last read the order, or that there is none
	heardAt   time.Time // when it began to
	standsIn  bool      // a stand-in bears its name
	givenOn   string    // the cluster of latest
	latest    order
	heldAt    time.Time // when that one paused the process
	kinObeyed order     // see AskWhetherObeyed
	obeyed    order
	shownOn   *backend.Conn   // has the lock for obeyed
	stands    context.Context // until an order follows latest
	stop      context.CancelFunc
	turn      sync.Mutex // held while one is obeyed
}

// place is one run of a primary. The zero value is none.
type place struct {
	system     string
	generation uint64
}

// NewFollower must come before the first dial, which then waits for Steer.
func NewFollower(hosts *primary.Upstream, log *slog.Logger) *Follower {
	f := &Follower{hosts: hosts, log: log, wired: make(chan struct{}), stop: func() {}}
	if !hosts.Config().Standby {
		hosts.SetListener(f.listen)
	}
	return f
}

// Steer names the pool.
func (f *Follower) Steer(pool Pool) {
	f.pool = pool
	close(f.wired)
	if !f.hosts.Config().Standby {
		go every(pool.Context(), standInInterval, f.seekStandIn)
		go every(pool.Context(), leaseInterval, func(context.Context) { f.checkLease() })
	}
}

// listen takes one of the proxy's own backends on the primary. What it cannot read or show now, a later check does.
// The backend shows the process before it reads, so an order is either read here or waits for this process.
func (f *Follower) listen(ctx context.Context, c *backend.Conn) {
	<-f.wired
	if name := c.Param(settings.ApplicationName); !share.IsNodeName(name) && !strings.HasPrefix(name, linkPrefix) {
		_, _ = c.Query(ctx, nameSQL, linkPrefix+f.pool.Node().Instance())
	}
	asked := time.Now()
	rows, err := c.QueryPreparedBehind(ctx, []string{impatientSQL}, readSQL, "")
	if err != nil {
		return
	}
	if lost, is := f.hear(latestIn(rows), c, asked); is {
		_ = f.write(ctx, c, lost) // as when another node writes it too
	}
	f.mu.Lock()
	obeyed, shown := f.obeyed, f.shownOn == c
	f.shownOn = c
	if f.mu.Unlock(); obeyed != (order{}) && !shown {
		_, _ = c.Query(ctx, fmt.Sprintf(obeyedSQL, obeyed.key(), rand.Int32()))
	}
}

func (f *Follower) write(ctx context.Context, c *backend.Conn, o order) error {
	rows, err := c.Script(ctx, fmt.Sprintf(writeSQL, o))
	if err != nil {
		_, _ = c.Script(ctx, "ROLLBACK")
		return err
	} else if len(rows) == 1 {
		f.hosts.NoteDispensable(c, rows[0][0])
	}
	_, err = c.Script(ctx, "COMMIT")
	return err
}

// latestIn takes the rows of readSQL.
func latestIn(rows [][]string) (found order) {
	for _, row := range rows {
		if o := parse(row[0]); o.at > found.at {
			found = o
		}
	}
	return found
}

// hear takes what a backend has read. It returns the latest order if that is to be written again, since a successor of its primary lacks it.
func (f *Follower) hear(found order, c *backend.Conn, asked time.Time) (lost order, isLost bool) {
	defer f.checkLease()
	f.mu.Lock()
	defer f.mu.Unlock()
	here := place{f.hosts.System(), c.Generation}
	defer func() { f.heardOn, f.heardAt = here, asked }()
	switch {
	case found.at <= f.latest.at:
		stands := f.holds() || !f.latest.pauses && found.pauses
		return f.latest, found != f.latest && stands && f.givenOn == here.system
	case !found.pauses && here != f.heardOn && !f.endsPause(found, here):
		f.latest, f.obeyed, f.shownOn = found, found, nil
	default:
		f.begin(found)
	}
	f.givenOn = here.system
	return order{}, false
}

// holds reports whether the process is in the pause of the latest order, and has not been resumed since. It needs f.mu.
func (f *Follower) holds() bool {
	return f.latest.pauses && f.pool.Paused() && !f.pool.PausedSince().After(f.heldAt)
}

// endsPause reports whether a RESUME that is found on first meeting a primary can have been meant for the present pause. It needs f.mu.
func (f *Follower) endsPause(resume order, here place) bool {
	return f.holds() || f.heardOn != place{} && f.heardOn.system == here.system && resume.at > f.pool.PausedSince().UnixMicro()
}

// Progress is how far a process has followed the orders. It is shared with other versions.
type Progress struct {
	System        string
	Heard, Obeyed int64
	Pauses        bool // the one that it has obeyed
}

// Progress must be read ahead of whether the process is paused.
func (f *Follower) Progress() Progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Progress{f.heardOn.system, f.latest.at, f.obeyed.at, f.obeyed.pauses}
}

// kinObeyedSQL takes an order's key and some instances.
const kinObeyedSQL = backend.Alike + `SELECT bool_and(obeyed) FROM (SELECT count(l.pid) > 0 FROM pg_stat_get_activity(NULL) a
CROSS JOIN split_part(split_part(application_name, ' ', 4), '@', 1) instance LEFT JOIN pg_lock_status() l ON (l.pid, locktype, objid, objsubid) = (a.pid, 'advisory', %d, 2)
WHERE instance = ANY ('{%s}') AND usesysid = to_regrole(quote_ident(SESSION_USER)) GROUP BY instance) kin (obeyed)`

// AskWhetherObeyed takes the node's other processes, ahead of their handover. If they have obeyed the order, and then are not paused, they have been resumed.
func (f *Follower) AskWhetherObeyed(instances []string) {
	f.mu.Lock()
	o := f.latest
	f.mu.Unlock()
	_ = f.pool.WithOwn(f.pool.Context(), func(ctx context.Context, c *backend.Conn) error { // without an answer the order holds
		rows, err := c.Script(ctx, fmt.Sprintf(kinObeyedSQL, o.key(), strings.Join(instances, ",")))
		if len(rows) == 1 && rows[0][0] == "t" {
			f.mu.Lock()
			f.kinObeyed = o
			f.mu.Unlock()
		}
		return err
	})
}

// Succeed takes whether a predecessor was paused, and how far it had got, if it says that. Its state holds, but for an order that it had yet to follow.
func (f *Follower) Succeed(paused bool, was *Progress) {
	f.mu.Lock()
	resumed := was != nil && !f.latest.pauses && f.latest.at > was.Obeyed && (was.Pauses || was.System == f.heardOn.system)
	exempt := !paused && f.latest.pauses && (was != nil && f.latest.at == was.Heard || f.latest == f.kinObeyed) // an operator has resumed this node alone
	if paused && !resumed {
		f.pool.Hold()
	} else if exempt {
		f.stop()
		f.stands, f.stop = context.WithCancel(context.Background())
	}
	stands := f.stands
	if f.mu.Unlock(); exempt {
		_ = f.obey(stands, order{}) // it fails only if another order has come
	}
}

// begin needs f.mu.
func (f *Follower) begin(o order) {
	f.stop()
	ctx, stop := context.WithCancel(context.Background())
	f.stands, f.stop = ctx, stop
	if f.latest = o; o.pauses {
		f.log.Warn("all nodes are paused, until RESUME ALL NODES", "since", time.UnixMicro(o.at))
		f.pool.Hold() // before the backend that has brought the order opens the gate
		f.heldAt = time.Now()
	} else {
		f.log.Info("all nodes are resumed")
	}
	go func() {
		if err := f.obey(ctx, o); err != nil {
			f.log.Warn("the order for all nodes has not been carried out", "error", err)
			return
		}
		f.mu.Lock()
		f.obeyed, f.shownOn = o, nil
		f.mu.Unlock()
		f.pool.Hurry()
	}()
}

func (f *Follower) obey(ctx context.Context, o order) (err error) {
	f.turn.Lock()
	defer f.turn.Unlock()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case o.pauses:
		_, err = f.pool.Pause(ctx)
	default:
		f.pool.Resume()
	}
	return err
}
