package merging

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// tables saves, reads and puts back the contents of every table of a database.
// It uses no DDL on them, so the proxy's cached knowledge stays valid.
type tables struct {
	admin    *harness.Client
	copies   int // how many temporary tables have been made
	putBack  string
	contents string
}

// save lists the tables and keeps a copy of each.
func (ts *tables) save(t *testing.T) {
	t.Helper()
	var copyAll, putBack string
	var reads []string
	for _, line := range ts.query(t, `
		SELECT format('%s.%I', relnamespace::regnamespace, relname) || E'\n' || (
			SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
			WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')
		FROM pg_class c WHERE relkind = 'r' AND relpersistence <> 't' AND oid >= 16384 ORDER BY oid`) {
		name, columns, _ := strings.Cut(line, "\n")
		ts.copies++
		copyAll += fmt.Sprintf("CREATE TEMP TABLE copy%d AS SELECT %s FROM ONLY %s;", ts.copies, columns, name)
		putBack += fmt.Sprintf("DELETE FROM ONLY %s; INSERT INTO %[1]s (%s) OVERRIDING SYSTEM VALUE TABLE copy%d;", name, columns, ts.copies)
		reads = append(reads, fmt.Sprintf("SELECT xmin, tableoid::regclass || ' ' || ROW(whole.*) AS line FROM ONLY %s whole", name))
	}
	ts.query(t, copyAll)
	ts.putBack = "BEGIN; SET LOCAL session_replication_role = replica;" + putBack + "COMMIT" // fires no trigger
	ts.contents = "(" + strings.Join(reads, " UNION ALL ") + ") contents"
}

// lock opens a transaction that keeps inserts out of every table until it ends.
func (ts *tables) lock(t *testing.T) {
	t.Helper()
	names := ts.query(t, `SELECT oid::regclass FROM pg_class
		WHERE relkind IN ('r', 'p') AND NOT relispartition AND relpersistence <> 't' AND oid >= 16384`)
	ts.query(t, "BEGIN; LOCK TABLE "+strings.Join(names, ", ")+" IN SHARE MODE")
}

func (ts *tables) restore(t *testing.T) {
	t.Helper()
	ts.query(t, ts.putBack)
}

func (ts *tables) dump(t *testing.T) []string {
	t.Helper()
	return ts.query(t, "SELECT line FROM "+ts.contents)
}

// mostRowsInOneCommit returns the most rows that one transaction has stored, of
// those that began after the given one. Unlike a metric, it is not the proxy's word.
func (ts *tables) mostRowsInOneCommit(t *testing.T, afterXID string) int {
	t.Helper()
	return ts.count(t, "SELECT coalesce(max(n), 0) FROM (SELECT count(*) n FROM "+ts.contents+
		" WHERE xmin::text::bigint > "+afterXID+" GROUP BY xmin::text) commits")
}

func (ts *tables) count(t *testing.T, sql string) int {
	t.Helper()
	n, err := strconv.Atoi(ts.query(t, sql)[0])
	harness.Must(t, err)
	return n
}

// query returns the one column of a query, without a transcript's quoting.
func (ts *tables) query(t *testing.T, sql string) []string {
	t.Helper()
	rows := ts.admin.MustQuery(t, sql)
	for i, row := range rows {
		if strings.HasPrefix(row, `"`) {
			var err error
			rows[i], err = strconv.Unquote(row)
			harness.Must(t, err)
		}
	}
	return rows
}
