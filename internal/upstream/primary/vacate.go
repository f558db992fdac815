package primary

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// The node's own backends must not keep the URL's database from being dropped or renamed: a restore would go on into the old one.
// The server locks the database, and then gives its sessions five seconds to leave. So each health check tries that lock.

const (
	tryDatabaseSQL = `SELECT CASE WHEN set_config('lock_timeout', '1', true) IS NOT NULL
THEN (pg_catalog.pg_get_object_address('database', ARRAY[$1], '{}')).objid END`
	// claimedSQL tells that lock from one on a catalog.
	claimedSQL = `SELECT FROM pg_catalog.pg_lock_status() WHERE classid = 'pg_database'::regclass AND objid = $1 AND mode = 'AccessExclusiveLock'`
	// copiedSQL finds the weaker lock of a copy, which no query can try. It reads all locks, so it is only for a pause.
	copiedSQL = `SELECT FROM pg_catalog.pg_lock_status() WHERE classid = 'pg_database'::regclass AND objid = $1 AND mode = 'ShareLock'`
)

// Vacates takes an Own backend, and reports whether all such must be closed, so as to hold up nobody who wants their database.
func (u *Upstream) Vacates(ctx context.Context, c *backend.Conn, paused bool) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, u.Config().ConnectTimeout)
	defer cancel()
	found, err := c.QueryPrepared(ctx, tryDatabaseSQL, u.Own().Database)
	if err == nil {
		var copies [][]string
		if paused {
			copies, err = c.Query(ctx, copiedSQL, found[0][0])
		}
		u.SetAway(len(copies) > 0)
	} else if wire.HasCode(err, wire.CodeLockTimeout) {
		var claims [][]string
		if claims, err = c.Query(ctx, claimedSQL, c.Database()); len(claims) > 0 {
			u.LeaveDatabase()
		}
	}
	if _, answered := wire.Refusal(err); answered {
		err = nil
	}
	return u.MustLeave(c), err
}
