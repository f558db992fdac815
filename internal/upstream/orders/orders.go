// Package orders pauses and resumes all the nodes of a cluster at once.
//
// Nodes share nothing but the server, so an order is kept there: as a setting of the proxy's role in template0, where nobody logs in.
// Any role may write its own, and it outlasts a restart and a failover. Each process reads it before it uses a primary and at each
// health check, and takes an advisory lock once it has obeyed. See journal/acting-in-an-outage.md.
package orders

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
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

// parse returns none for a setting that a node has not made.
func parse(setting string) (o order) {
	if _, err := fmt.Sscanf(setting, "application_name="+orderFormat, &o.pauses, &o.at); err != nil {
		return order{}
	}
	return o
}

// key is the two integers of the advisory lock that says that o has been obeyed.
func (o order) key() string { return "1885823842, " + strconv.FormatInt(o.at%(1<<31), 10) }

const (
	readSQL = `SELECT pg_catalog.unnest(setconfig) FROM pg_catalog.pg_db_role_setting
WHERE pg_catalog.oideq(setdatabase, 4) AND pg_catalog.oideq(setrole, pg_catalog.to_regrole(pg_catalog.quote_ident(SESSION_USER)))`
	impatientSQL = "SELECT FROM pg_catalog.set_config('lock_timeout', '10', true) LIMIT 1 OFFSET 1"

	// A standby that is away must not hold an order up.
	writeSQL = "BEGIN READ WRITE; " + backend.Alike + `SET LOCAL synchronous_commit = local;
ALTER ROLE SESSION_USER IN DATABASE template0 SET application_name = '%s'; COMMIT`

	obeyedSQL = "SELECT pg_catalog.pg_try_advisory_lock_shared(%s)"
	// pendingSQL names the processes of which no backend has that lock, by their instance and address.
	pendingSQL = backend.Alike + `SELECT split_part(application_name, ' ', 4) || ' from ' || COALESCE(min(host(client_addr)), 'a socket') || ', server process ' || min(a.pid)
FROM pg_stat_get_activity(NULL) a LEFT JOIN pg_lock_status() l ON l.pid = a.pid AND l.locktype = 'advisory' AND (l.classid, l.objid, l.objsubid) = (%s, 2)
WHERE starts_with(application_name, '` + backend.NodePrefix + `') AND usesysid = to_regrole(quote_ident(SESSION_USER))
GROUP BY split_part(application_name, ' ', 4) HAVING count(l.pid) = 0`
)

// Pool is what a Follower steers.
type Pool interface {
	Hold()
	Pause(context.Context) (ended int, err error)
	Resume()
	SuspectOrphans()
	Hurry()
	Node() *share.Node
}

// Follower obeys orders for one process, and gives them. It is safe for concurrent use.
type Follower struct {
	hosts *primary.Upstream
	log   *slog.Logger
	wired chan struct{} // closed once pool is set
	pool  Pool

	mu      sync.Mutex
	heard   bool // it has read the server's order, or that there is none
	latest  order
	obeyed  order
	shownOn *backend.Conn   // has the lock for obeyed
	stands  context.Context // until an order follows latest
	stop    context.CancelFunc
	turn    sync.Mutex // held while one is obeyed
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
}

// listen takes one of the proxy's own backends on the primary. What it cannot read or show now, a later check does.
func (f *Follower) listen(ctx context.Context, c *backend.Conn) {
	<-f.wired
	rows, err := c.QueryPreparedBehind(ctx, []string{impatientSQL}, readSQL)
	if err != nil {
		return
	}
	var found order
	if i := slices.IndexFunc(rows, func(row []string) bool { return parse(row[0]) != order{} }); i >= 0 {
		found = parse(rows[i][0])
	}
	if obeyed, show := f.hear(found, c); show {
		_, _ = c.Query(ctx, fmt.Sprintf(obeyedSQL, obeyed.key()))
	}
}

// hear returns the order that c is to show as obeyed, if any.
func (f *Follower) hear(found order, c *backend.Conn) (obeyed order, show bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case found.at <= f.latest.at: // a successor may lack the last
	case !f.heard && !found.pauses: // it is from before this process, whose predecessor may have been paused since
		f.latest, f.obeyed = found, found
	default:
		f.begin(found)
	}
	show = f.obeyed != order{} && f.shownOn != c
	f.heard, f.shownOn = true, c
	return f.obeyed, show
}

// begin needs f.mu.
func (f *Follower) begin(o order) {
	f.stop()
	ctx, stop := context.WithCancel(context.Background())
	f.stands, f.stop = ctx, stop
	if f.latest = o; o.pauses {
		f.log.Warn("all nodes are paused, until RESUME ALL NODES", "since", time.UnixMicro(o.at))
		f.pool.Hold() // before the backend that has brought the order opens the gate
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

const (
	// patience is for the other nodes, beyond the time that this one has taken.
	patience     = 15 * time.Second
	pollInterval = 25 * time.Millisecond
)

// Give writes an order, and returns once every process that the primary shows has obeyed it.
func (f *Follower) Give(ctx context.Context, pauses bool) error {
	c, err := f.dial(ctx)
	if err != nil {
		e := wire.Errorf("57P03", "an order for all nodes goes through the primary: %v", err)
		e.Hint = "Send PAUSE or RESUME to each node."
		return e
	}
	defer c.Quit()
	f.mu.Lock()
	o := order{pauses, max(time.Now().UnixMicro(), f.latest.at+1)}
	f.mu.Unlock()
	if _, err := c.Script(ctx, fmt.Sprintf(writeSQL, o)); err != nil {
		return err
	}
	f.listen(ctx, c)
	if err := f.await(ctx, c, o); err != nil || !pauses {
		return err
	}
	if f.pool.Node().PeerHasLeft(ctx) { // otherwise any busy direct client would fail the order
		f.pool.SuspectOrphans()
	}
	f.mu.Lock()
	stands, latest := f.stands, f.latest
	f.mu.Unlock()
	if latest != o {
		return errOverruled
	}
	stands, stop := context.WithCancel(stands)
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	return f.obey(stands, o)
}

// dial waits a little for a primary, since a tool may report a switchover before the promotion has ended.
func (f *Follower) dial(ctx context.Context) (*backend.Conn, error) {
	const wait = 5 * time.Second
	for began := time.Now(); ; time.Sleep(primary.RecoveryInterval) {
		c, err := f.hosts.Dial(ctx, f.hosts.Own(), backend.Own)
		if err == nil || ctx.Err() != nil || time.Since(began) > wait {
			return c, err
		}
	}
}

var errOverruled = wire.Errorf("57014", "another order for all nodes has followed")

func (f *Follower) await(ctx context.Context, c *backend.Conn, o order) error {
	given, since := time.Now(), time.Now()
	for tick := time.Tick(pollInterval); ; <-tick {
		rows, err := c.Script(ctx, fmt.Sprintf(pendingSQL, o.key()))
		f.mu.Lock()
		latest, obeyed := f.latest, f.obeyed
		f.mu.Unlock()
		switch {
		case err != nil:
			return err
		case latest.at > o.at:
			return errOverruled
		case obeyed != o && time.Since(given) < 4*patience:
			since = time.Now()
		case obeyed == o && len(rows) == 0 && time.Since(given) > primary.CheckInterval: // a node that was just starting has shown itself by then
			return nil
		case time.Since(since) > patience:
			e := wire.Errorf("55000", "some nodes have not obeyed; the order stands, and sending it again waits for them again")
			e.Detail = "They may be stopped, cut off or of an older version: " + strings.Join(slices.Concat(rows...), "; ")
			return e
		}
	}
}
