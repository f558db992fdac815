package advise

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

var errNoExtension = errors.New(`advise needs pg_stat_statements in the URL's database. To get it:
  1. Add pg_stat_statements to shared_preload_libraries, and restart PostgreSQL.
  2. In that database, run: CREATE EXTENSION pg_stat_statements;
  3. Let the application run through a busy hour`)

const (
	extensionSQL = `SELECT extnamespace::pg_catalog.regnamespace, pg_catalog.current_setting('pg_stat_statements.track_utility', true),
pg_catalog.current_setting('pg_stat_statements.track_planning', true)
FROM pg_catalog.pg_extension WHERE extname = 'pg_stat_statements'`

	// defaultRoleSQL takes a role that sees all statements, if the login does not inherit that. Or else it takes the one under which the login's are booked.
	defaultRoleSQL = `SELECT WHERE CASE WHEN NOT pg_catalog.pg_has_role('pg_read_all_stats', 'USAGE') THEN
set_config('role', CASE WHEN pg_catalog.pg_has_role('pg_read_all_stats', 'MEMBER') THEN 'pg_read_all_stats' END, false) IS NULL END`

	// statementsSQL takes the extension's schema. It leaves out the tests of deferred foreign keys, which the extension takes for
	// a client's statements, and then this program's own queries, also those of earlier runs.
	// Applications name pg_catalog too: sqlc does in its casts.
	statementsSQL = `SELECT pg_catalog.json_build_object('Database', datname, 'Role', rolname, 'SQL', query,
'CanLogIn', rolcanlogin, 'Key', pg_catalog.concat_ws(' ', dbid, queryid), 'Hidden', queryid IS NULL, 'Calls', calls, 'Plans', plans, 'Rows', rows,
'Micros', total_exec_time * 1000, 'Least', min_exec_time * 1000, 'Blocks', shared_blks_hit + shared_blks_read, 'Records', wal_records,
'Writes', wal_records >= calls OR query ~* '^\s*(insert|update|delete|merge)\M')
FROM %s.pg_stat_statements JOIN pg_catalog.pg_database d ON d.oid = dbid JOIN pg_catalog.pg_roles r ON r.oid = userid
WHERE toplevel AND calls > 0 AND query !~ '^SELECT [$0-9]+ FROM .* x WHERE .* FOR KEY SHARE OF x$'
AND (query ~ '(?<!::)pg_catalog' AND (wal_records < calls OR query ~ 'pg_postmaster_start_time')) IS NOT TRUE`

	// sessionsSQL counts the waiting sessions by their last statement. It tells whether that has left a transaction open, has
	// parameters, and is a BEGIN, which may have no ID.
	sessionsSQL = `SELECT pg_catalog.concat_ws(' ', datid, query_id), datname, state <> 'idle', query ~ '[$]1', query ~* '^\s*(begin|start)\M[^;]*;?\s*$', count(*)
FROM pg_catalog.pg_stat_get_activity(NULL) JOIN pg_catalog.pg_database d ON d.oid = datid WHERE state LIKE 'idle%' GROUP BY 1, 2, 3, 4, 5`

	busySQL = `SELECT count(*) FROM pg_catalog.pg_stat_get_activity(NULL) WHERE backend_type = 'client backend' AND pid <> pg_catalog.pg_backend_pid()
AND state_change > pg_catalog.now() - interval '1 s'`

	sampleEvery = 50 * time.Millisecond
)

var dialect = sqltext.Dialect{StandardStrings: true, UTF8: true}

// statement is a row of pg_stat_statements, and what has been found of it.
type statement struct {
	Facts
	Database, Role, SQL string
	Key                 string // the same for all roles
	CanLogIn            bool
	Hidden              bool // another role's, which the URL's may not read
	Rows                float64

	table sqltext.Name // that it writes
	cost  float64      // of all its calls

	judged   bool
	like     *statement      // another role's, which has been judged in its place
	unknown  string          // why it is not, if that was tried
	causes   []*plan.Refusal // why it passes through
	owner    string          // why its client may keep a backend
	byValues bool            // that may be only for want of its values
}

func (st *statement) merges() bool { return st.judged && len(st.causes) == 0 }

func (st *statement) login() [2]string { return [2]string{st.Database, st.Role} }

// lex finds what the statement's text shows.
func (st *statement) lex() {
	lexer := sqltext.NewLexer([]byte(st.SQL), dialect)
	first := lexer.Next()
	is := func(word string) bool { return lexer.Is(first, word) }
	st.Begins, st.Ends = is("begin") || is("start"), is("commit") || is("end") || is("rollback")
	_, st.table = sqltext.TargetOf([]byte(st.SQL), dialect)
	for t := first; t.Kind != sqltext.EOF; t = lexer.Next() {
		st.Tokens++
	}
}

func readStatistics(ctx context.Context, conn *backend.Conn) (*Report, error) {
	extension, err := conn.Script(ctx, "SET client_encoding = UTF8; "+extensionSQL+"; "+defaultRoleSQL)
	if err != nil || len(extension) == 0 {
		return nil, cmp.Or(err, errNoExtension)
	}
	rows, err := conn.Query(ctx, fmt.Sprintf(statementsSQL, extension[0][0]))
	switch {
	case wire.HasCode(err, "55000"): // its library is not loaded
		return nil, errNoExtension
	case wire.HasCode(err, "42703"):
		return nil, errors.New("pg_stat_statements is too old; run: ALTER EXTENSION pg_stat_statements UPDATE")
	case err != nil:
		return nil, fmt.Errorf("read pg_stat_statements: %w", err)
	}
	r := &Report{
		countsBegins: extension[0][1] == "on", countsPlans: extension[0][2] == "on",
		begins: map[string]float64{}, seenBegins: map[string]float64{}, seen: map[string]sightings{}, owning: map[[2]string]bool{},
	}
	for _, row := range rows {
		st := new(statement)
		if err := json.Unmarshal([]byte(row[0]), st); err != nil {
			return nil, err
		}
		r.statements = append(r.statements, st)
		if st.lex(); st.Begins {
			r.begins[st.Database] += st.Calls
		}
	}
	return r, nil
}

// watch learns from the sessions what the statistics do not say: which statements run inside a transaction, and which have literals.
func (r *Report) watch(ctx context.Context, conn *backend.Conn, span time.Duration) error {
	hasValues := map[string]bool{}
	for _, st := range r.statements {
		hasValues[st.Key] = strings.Contains(st.SQL, "$1")
	}
	for end := time.Now().Add(span); ; time.Sleep(sampleEvery) {
		rows, err := conn.QueryPrepared(ctx, sessionsSQL)
		for _, row := range rows {
			key, database, inBlock, hasParameters, begins := row[0], row[1], row[2] == "t", row[3] == "t", row[4] == "t"
			n, _ := strconv.ParseFloat(row[5], 64) // it is a count
			seen := r.seen[key]
			if inBlock {
				seen.inBlock += n
			} else {
				seen.alone += n
			}
			if hasValues[key] && !hasParameters {
				seen.literal += n
			}
			if r.seen[key] = seen; begins {
				r.seenBegins[database] += n
			}
		}
		if err != nil {
			return err
		} else if time.Now().After(end) {
			return r.countClients(ctx, conn)
		}
	}
}

func (r *Report) countClients(ctx context.Context, conn *backend.Conn) error {
	rows, err := conn.Query(ctx, busySQL)
	if err == nil {
		r.clients, err = strconv.Atoi(rows[0][0])
	}
	return err
}
