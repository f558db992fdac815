package advise

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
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
	extensionSQL = `SELECT extnamespace::pg_catalog.regnamespace, pg_catalog.current_setting('pg_stat_statements.track_utility', true)
FROM pg_catalog.pg_extension WHERE extname = 'pg_stat_statements'`

	// defaultRoleSQL takes the role under which the login's statements are booked, if it may see no other's.
	defaultRoleSQL = `SELECT WHERE CASE WHEN NOT pg_catalog.pg_has_role('pg_read_all_stats', 'USAGE') THEN set_config('role', NULL, false) IS NULL END`

	// statementsSQL takes the extension's schema. The last condition leaves out this program's own queries.
	// Applications name pg_catalog too: sqlc does in its casts.
	statementsSQL = `SELECT pg_catalog.json_build_object('Database', datname, 'Role', rolname, 'SQL', query,
'Key', pg_catalog.concat_ws(' ', dbid, userid, queryid), 'Hidden', queryid IS NULL,
'Calls', calls, 'Rows', rows, 'Millis', total_exec_time + total_plan_time, 'Writes', wal_records >= calls OR query ~* '^\s*(insert|update|delete|merge)\M')
FROM %s.pg_stat_statements JOIN pg_catalog.pg_database d ON d.oid = dbid JOIN pg_catalog.pg_roles r ON r.oid = userid
WHERE toplevel AND calls > 0 AND (rolname = SESSION_USER AND wal_records < calls AND query ~ '(?<!::)pg_catalog') IS NOT TRUE`

	// sessionsSQL gives each waiting session's last statement, and whether that has left a transaction open.
	sessionsSQL = `SELECT DISTINCT pg_catalog.concat_ws(' ', datid, usesysid, query_id), state <> 'idle'
FROM pg_catalog.pg_stat_get_activity(NULL) WHERE state LIKE 'idle%'`

	sampleEvery = 50 * time.Millisecond
)

var dialect = sqltext.Dialect{StandardStrings: true, UTF8: true}

// statement is a row of pg_stat_statements, and what has been found of it.
type statement struct {
	Database, Role, SQL, Key string
	Hidden                   bool // another role's, which the URL's may not read
	Writes                   bool
	Calls, Rows, Millis      float64

	seenAlone, seenInTransaction bool

	judged   bool
	rides    bool            // it is a read that would merge
	unknown  string          // why it is not, if that was tried
	causes   []*plan.Refusal // why it passes through
	owner    string          // why its client may keep a backend
	byValues bool            // that may be only for want of its values
}

func (st *statement) merges() bool { return st.judged && len(st.causes) == 0 }

func (st *statement) login() [2]string { return [2]string{st.Database, st.Role} }

func (st *statement) begins() bool {
	lexer := sqltext.NewLexer([]byte(st.SQL), dialect)
	first := lexer.Next()
	return lexer.Is(first, "begin") || lexer.Is(first, "start")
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
	r := &Report{countsBegins: extension[0][1] == "on", begins: map[[2]string]float64{}, writes: map[[2]string]float64{}, owning: map[[2]string]bool{}}
	for _, row := range rows {
		st := new(statement)
		if err := json.Unmarshal([]byte(row[0]), st); err != nil {
			return nil, err
		}
		if r.statements = append(r.statements, st); st.begins() {
			r.begins[st.login()] += st.Calls
		} else if st.Writes {
			r.writes[st.login()] += st.Calls
		}
	}
	slices.SortFunc(r.statements, func(a, b *statement) int { return cmp.Compare(r.cost(b), r.cost(a)) })
	return r, nil
}

// watch learns from the sessions what the statistics do not say: which statements run inside a transaction.
func (r *Report) watch(ctx context.Context, conn *backend.Conn, span time.Duration) error {
	byKey := map[string]*statement{}
	for _, st := range r.statements {
		byKey[st.Key] = st
	}
	for end := time.Now().Add(span); ; time.Sleep(sampleEvery) {
		rows, err := conn.QueryPrepared(ctx, sessionsSQL)
		for _, row := range rows {
			if st := byKey[row[0]]; st != nil {
				st.seenAlone, st.seenInTransaction = st.seenAlone || row[1] == "f", st.seenInTransaction || row[1] == "t"
			}
		}
		if err != nil || time.Now().After(end) {
			return err
		}
	}
}
