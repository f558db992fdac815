package backend

import (
	"context"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// The node's own backends must not keep the URL's database from being dropped or renamed: a restore would go on into the old one.
// The server locks the database, and then gives its sessions five seconds to leave. So each health check tries that lock.
// Until the database can be had again, the node's own logins go to another.

// refuges are the databases that the server's own tools fall back on.
var refuges = []string{"postgres", "template1"}

const (
	tryDatabaseSQL = `SELECT CASE WHEN set_config('lock_timeout', '1', true) IS NOT NULL
THEN (pg_catalog.pg_get_object_address('database', ARRAY[$1], '{}')).objid END`
	// claimedSQL tells that lock from one on a catalog.
	claimedSQL = `SELECT FROM pg_catalog.pg_lock_status() WHERE classid = 'pg_database'::regclass AND objid = $1 AND mode = 'AccessExclusiveLock'`
	// copiedSQL finds the weaker lock of a copy, which no query can try. It reads all locks, so it is only for a pause.
	copiedSQL = `SELECT FROM pg_catalog.pg_lock_status() WHERE classid = 'pg_database'::regclass AND objid = $1 AND mode = 'ShareLock'`

	codeNoDatabase = "3D000"
)

// Vacates takes an Own backend, and reports whether all such must be closed, so as to hold up nobody who wants their database.
func (d *Dialer) Vacates(ctx context.Context, c *Conn, paused bool) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, d.config.ConnectTimeout)
	defer cancel()
	found, err := c.QueryPrepared(ctx, tryDatabaseSQL, d.Own().Database)
	if err == nil {
		var copies [][]string
		if paused {
			copies, err = c.Query(ctx, copiedSQL, found[0][0])
		}
		d.away.Store(len(copies) > 0)
	} else if wire.HasCode(err, wire.CodeLockTimeout) {
		var claims [][]string
		if claims, err = c.Query(ctx, claimedSQL, c.Defaults.database); len(claims) > 0 {
			d.leaveDatabase()
		}
	}
	if _, answered := wire.Refusal(err); answered {
		err = nil
	}
	return d.away.Load() || c.inRefuge, err
}

// Home returns the database in which the node's own logins are now.
func (d *Dialer) Home() string {
	own := d.Own().Database
	if !d.away.Load() {
		return own
	} else if refuge := d.refuge.Load(); refuge != nil {
		return *refuge
	}
	return refuges[slices.IndexFunc(refuges, func(name string) bool { return name != own })]
}

func (d *Dialer) leaveDatabase() {
	if !d.away.Swap(true) {
		d.log.Warn("the upstream URL's database is being dropped or renamed; the node's own queries use another until it is back", "database", d.Own().Database)
	}
}

// dialOwn logs in to the URL's database, or to a refuge. A node that has never been in that database takes none.
func (d *Dialer) dialOwn(t *target, h host, dial func(*target) (*Conn, error)) (c *Conn, err error) {
	if !d.away.Load() {
		if c, err = dial(t); !wire.HasCode(err, codeNoDatabase) || !d.admitted.Load() || h.address != d.Primary() {
			return c, err
		}
		d.leaveDatabase()
	}
	for _, database := range refuges {
		elsewhere := *t
		if elsewhere.own.Database = database; database == t.own.Database {
			continue
		}
		if c, err = dial(&elsewhere); err == nil {
			c.inRefuge = true
			d.refuge.Store(&database)
		}
		if !IsLoginRefusal(err) {
			return c, err
		}
	}
	return dial(t)
}
