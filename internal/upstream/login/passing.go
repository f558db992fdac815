package login

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Passing tells whether a new backend may have started with a default that was gone when it read the catalog. No list
// shows a custom setting, so one of two proofs must show that there was none. It is safe for concurrent use.
//
//   - The server's count of the rows that logins have read has risen by this login's rows alone. Any other login can spoil that.
//   - The catalog's index has no entry of a dead row for this login, though a snapshot has kept all such from being removed.
//
// The snapshot occupies a backend, so it is taken only while the first proof fails. See journal/settings-at-a-login.md.
type Passing struct {
	Snapshots Snapshots

	mu      sync.Mutex
	counts  readCounts // the latest
	spoiled bool       // they were no proof
}

// readCounts are the server's, of the index of pg_db_role_setting.
type readCounts struct{ scans, rows int }

// Watch spans one dial.
type Watch struct {
	passing  *Passing
	before   readCounts
	snapshot *snapshot // or nil
}

// Watch must come before a dial, and its End after. It takes a snapshot in any case if insist is set.
func (p *Passing) Watch(ctx context.Context, insist bool) Watch {
	p.mu.Lock()
	w, spoiled := Watch{passing: p, before: p.counts}, p.spoiled
	p.mu.Unlock()
	if spoiled || insist {
		w.snapshot = p.Snapshots.join(ctx)
	}
	return w
}

// End lets go of the snapshot.
func (w Watch) End() { w.snapshot.leave() }

// Leftovers describes the dead index entries that a login's backend has found, and what kept them.
type Leftovers = string

// Excludes reports whether conn is proved to have no such default. earlier is what the same request's last dial has left,
// and is renewed: entries that outlast both, as behind a long transaction, are from before this login.
func (w Watch) Excludes(ctx context.Context, conn *backend.Conn, earlier *Leftovers) (bool, error) {
	if counted, err := w.count(ctx, conn); counted || err != nil || w.snapshot == nil {
		return counted, err
	}
	found, err := readLeftovers(ctx, conn)
	if err != nil || !w.snapshot.stands(conn) {
		return false, err
	}
	known := *earlier
	*earlier = found
	return found == "" || found == known, nil
}

// Scans of the catalog by bitmap add nothing to readCounts.rows, and count the entries of dead rows too.
const (
	byBitmap = backend.Alike + `SET LOCAL exit_on_error = off;
SET LOCAL enable_seqscan = off; SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = on; `
	ownRows  = "FROM pg_db_role_setting WHERE setdatabase IN (0, '$database') AND setrole IN (0, '$role')"
	itsIndex = "'pg_db_role_setting_databaseid_rol_index'::regclass"

	// CountsSQL follows each login. It first tells whether the index has never had an entry.
	CountsSQL = byBitmap + `SELECT pg_relation_size(i) = current_setting('block_size')::int4, current_setting('track_counts'),
pg_stat_get_numscans(i), pg_stat_get_tuples_fetched(i), pg_stat_get_xact_tuples_fetched(i) FROM (SELECT ` + itsIndex + `) x (i)`
	liveRowsSQL = byBitmap + "SELECT (SELECT count(*) " + ownRows + "), " + backend.RoleHashSQL + " FROM (SELECT '$role'::oid) r (objid)"
	entriesSQL  = byBitmap + "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) SELECT " + ownRows

	// horizonSQL is the oldest transaction for which dead rows are kept. A standby's own scans remove no entry.
	horizonSQL = byBitmap + `SELECT x FROM (SELECT unnest(ARRAY[backend_xmin, backend_xid]) FROM pg_stat_get_activity(NULL) WHERE usesysid IS NOT NULL
UNION ALL SELECT unnest(ARRAY[xmin, catalog_xmin]) FROM pg_get_replication_slots() UNION ALL SELECT transaction FROM pg_prepared_xact()) held (x)
WHERE x IS NOT NULL AND NOT pg_is_in_recovery() ORDER BY age(x) DESC LIMIT 1`
)

func forLogin(conn *backend.Conn, sql string) string {
	return strings.NewReplacer("$database", conn.Database(), "$role", conn.Role()).Replace(sql)
}

// count is the first proof.
func (w Watch) count(ctx context.Context, conn *backend.Conn) (proved bool, err error) {
	counts, err := readIfAllowed(ctx, conn, CountsSQL)
	after := w.before
	if len(counts) > 0 {
		row := counts[0]
		after = readCounts{scans: number(row[2]), rows: number(row[3])}
		if proved = row[0] == "t"; !proved && row[1] == "on" && after.scans > w.before.scans {
			proved, err = hasRead(ctx, conn, after.rows+number(row[4])-w.before.rows)
		}
	}
	w.passing.mu.Lock()
	defer w.passing.mu.Unlock()
	w.passing.counts, w.passing.spoiled = after, !proved
	return proved, err
}

// hasRead reports whether the defaults that conn has found in the catalog account for so many rows.
func hasRead(ctx context.Context, conn *backend.Conn, rows int) (bool, error) {
	const most = 4 // of the role or all, in the database or all
	if rows == 0 || rows > most*conn.Logins() {
		return rows == 0, nil
	}
	live, err := readIfAllowed(ctx, conn, forLogin(conn, liveRowsSQL))
	return len(live) > 0 && number(live[0][0])*conn.Logins() == rows && live[0][1] == conn.RoleHash, err
}

var bitmapScan = regexp.MustCompile(`Bitmap (Heap|Index) Scan .*actual rows=(\d+)`)

// readLeftovers returns "" if there are none.
func readLeftovers(ctx context.Context, conn *backend.Conn) (Leftovers, error) {
	plan, err := readIfAllowed(ctx, conn, forLogin(conn, entriesSQL))
	rows := map[string]int{}
	for _, line := range plan {
		if scan := bitmapScan.FindStringSubmatch(line[0]); scan != nil {
			rows[scan[1]] += number(scan[2])
		}
	}
	dead := rows["Index"] - rows["Heap"]
	if err != nil || len(rows) == 2 && dead == 0 {
		return "", err
	}
	horizon, err := readIfAllowed(ctx, conn, horizonSQL)
	return fmt.Sprint(dead, horizon), err
}

// readIfAllowed returns no rows if the server withholds them.
func readIfAllowed(ctx context.Context, conn *backend.Conn, sql string) ([][]string, error) {
	rows, err := conn.Insist(ctx, sql)
	if backend.Withheld(err) {
		return nil, nil
	}
	return rows, err
}

func number(text string) int {
	n, _ := strconv.Atoi(text) // the server has printed an integer
	return n
}
