package orders

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// pendingSQL names the processes of which no backend has an order's lock, by their instance and address, and those that have a stand-in.
const pendingSQL = backend.Alike + `SELECT min(split_part(n, ' ', 4)) || ' from ' || COALESCE(min(host(client_addr)), 'a socket') || ', server process ' || min(a.pid)
FROM pg_stat_get_activity(NULL) a CROSS JOIN concat(application_name) n LEFT JOIN pg_lock_status() l ON (l.pid, locktype, objid, objsubid) = (a.pid, 'advisory', %d, 2)
WHERE n ~ '^(` + backend.NodePrefix + `|` + linkPrefix + `)' AND usesysid = to_regrole(quote_ident(SESSION_USER)) OR %t AND n LIKE '` + standInPrefix + `%%%s'
GROUP BY split_part(split_part(n, ' ', 4), '@', 1), n ^@ '` + standInPrefix + `' HAVING count(l.pid) = 0`

const (
	// patience is for the other nodes, beyond the time that this one has taken.
	patience     = 15 * time.Second
	pollInterval = 25 * time.Millisecond
)

// Give writes an order, and returns once every process that the primary shows has obeyed it.
func (f *Follower) Give(ctx context.Context, pauses bool) error {
	on, leave, err := f.dial(ctx)
	if err != nil {
		e := wire.Errorf("57P03", "an order for all nodes goes through the primary: %v", err)
		e.Hint = "Send PAUSE or RESUME to each node."
		return e
	}
	defer leave()
	f.mu.Lock()
	o := order{pauses, max(time.Now().UnixMicro(), f.latest.at+1)}
	f.mu.Unlock()
	if err := on(ctx, func(ctx context.Context, c *backend.Conn) error {
		defer f.listen(ctx, c)
		return f.write(ctx, c, o)
	}); err != nil {
		return err
	}
	if err := f.await(ctx, on, o, primary.CheckInterval); err != nil || !pauses {
		return err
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
	if err := f.obey(stands, o); err != nil {
		return err
	}
	if err := f.pool.OutlastStrays(stands); err != nil {
		return err
	}
	return f.await(ctx, on, o, 0) // a node that has just lost its own backend has a stand-in by now
}

// link runs an exchange on a backend of the proxy's own login.
type link func(context.Context, func(context.Context, *backend.Conn) error) error

// dial waits a little for a primary, since a tool may report a switchover before the promotion has ended.
// If that has no room, the order shares the backends that the node has.
func (f *Follower) dial(ctx context.Context) (_ link, leave func(), _ error) {
	const wait = 5 * time.Second
	for began := time.Now(); ; time.Sleep(primary.RecoveryInterval) {
		switch c, err := f.hosts.Dial(ctx, f.hosts.Own(), backend.Own); {
		case err == nil:
			return func(ctx context.Context, exchange func(context.Context, *backend.Conn) error) error {
				return exchange(ctx, c)
			}, c.Quit, nil
		case wire.HasCode(err, "53300"):
			return f.pool.WithOwn, func() {}, nil
		case ctx.Err() != nil, time.Since(began) > wait:
			return nil, nil, err
		}
	}
}

var errOverruled = wire.Errorf("57014", "another order for all nodes has followed")

// await returns once no process is pending, and no sooner than least.
func (f *Follower) await(ctx context.Context, on link, o order, least time.Duration) error {
	given, since := time.Now(), time.Now()
	for tick := time.Tick(pollInterval); ; <-tick {
		var rows [][]string
		err := on(ctx, func(ctx context.Context, c *backend.Conn) (err error) {
			rows, err = c.Script(ctx, fmt.Sprintf(pendingSQL, o.key(), o.pauses, f.fleet()))
			return err
		})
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
		case obeyed == o && len(rows) == 0 && time.Since(given) >= least:
			return nil
		case time.Since(since) > patience:
			e := wire.Errorf("55000", "some nodes have not obeyed; the order stands, and sending it again waits for them again")
			e.Detail = "They may be stopped, cut off or of an older version: " + strings.Join(slices.Concat(rows...), "; ")
			return e
		}
	}
}
