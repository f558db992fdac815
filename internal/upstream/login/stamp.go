package login

import (
	"context"
	"encoding/json"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Admission is how the server admitted a login.
type Admission struct {
	Method     backend.Method
	Supplied   bool              // the node has the role's password by itself
	Identified bool              // it asked for nothing, but perhaps only because of who the proxy is
	Defaults   *backend.Defaults // for the client's backend.Login
	Warnings   string            // the messages that it sent with its consent, such as of a password that will soon expire
}

// Stamp changes whenever an earlier Admission of a login may have come to be out of date, as far as the proxy may read that.
type Stamp struct {
	Rights     Rights
	Password   string    // the version of the role's row in pg_authid, or "" if that is unknown
	Settled    bool      // no transaction can be changing that row
	Validity   Validity  // of its password
	Role       string    // backend.RoleHashSQL
	Lost       time.Time // when the server last terminated one of the login's backends
	Changes    int       // how often a new backend has started otherwise than the one before
	Iterations int       // scram_iterations, or 0 if the server has no such setting
	Triggered  bool      // the database may have a login trigger
}

// Rights is all that the server tests at a login, but for the password.
type Rights struct {
	database, role, memberships string
	reloads                     uint64
}

// Known reports whether the proxy has read all of it.
func (r Rights) Known() bool { return r.database != "" && r.role != "" && r.memberships != "" }

// MayLogIn reports whether the role is known to be there, and to have LOGIN, which is the third value of its row.
func (r Rights) MayLogIn() bool {
	values := strings.Split(r.role, ",")
	return len(values) > 2 && values[2] == "t"
}

// Limits returns the CONNECTION LIMIT of the role and of the database, which is the last value of each row. One that is not positive is none.
func (r Rights) Limits() (role, database int) {
	if _, rest, _ := strings.Cut(r.role, ","); strings.HasPrefix(rest, "t") { // a superuser has neither
		return 0, 0
	}
	last := func(row string) int {
		limit, _ := strconv.Atoi(strings.TrimSuffix(row[strings.LastIndexByte(row, ',')+1:], ")")) // the row is empty if unknown
		return limit
	}
	return last(r.role), last(r.database)
}

// Groups has the OID that each name of a role's groups last stood for.
type Groups map[string]string

// Learn takes a role's present groups, and reports whether a name has come to stand for another role.
func (g Groups) Learn(r Rights) (reassigned bool) {
	var present map[string][2]string
	_ = json.Unmarshal([]byte(r.memberships), &present) // it is empty if they are unknown
	for name, group := range present {
		reassigned = reassigned || g[name] != "" && g[name] != group[0]
		g[name] = group[0]
	}
	return reassigned
}

// Validity is what VALID UNTIL says. It is empty if that is unknown.
type Validity string

// The values of Validity.
const (
	Unexpired Validity = "unexpired"
	Expired   Validity = "expired"
)

// CodeBadEncoding is the server's answer to a look-up of a name that is not valid text.
const CodeBadEncoding = "22021"

// guarded is the columns of a stamp that need a right. Without it they are NULL.
var guarded = [...]struct{ right, query string }{
	{mayRead("pg_database"), `SELECT ROW(oid, xmin, datconnlimit) FROM pg_catalog.pg_database WHERE datname = r.database`},
	{mayRead("pg_database"), `SELECT pg_catalog.to_jsonb(d) ->> 'dathasloginevt' FROM pg_catalog.pg_database d WHERE datname = r.database`},
	{mayRead("pg_roles"), `SELECT ROW(oid, rolsuper, rolcanlogin, rolreplication, rolvaliduntil, rolconnlimit) FROM pg_catalog.pg_roles WHERE oid = r.objid`},
	{mayRead("pg_roles"), `SELECT CASE WHEN rolvaliduntil < pg_catalog.now() THEN '` + string(Expired) + `' ELSE '` + string(Unexpired) + `' END
FROM pg_catalog.pg_roles WHERE oid = r.objid`},
	{mayRead("pg_auth_members"), `WITH RECURSIVE above (role) AS (SELECT r.objid UNION SELECT roleid FROM pg_catalog.pg_auth_members, above WHERE member = role)
SELECT coalesce(pg_catalog.jsonb_object_agg(role::pg_catalog.regrole::pg_catalog.text,
  ARRAY[role::pg_catalog.text, pg_catalog.pg_has_role(r.objid, role, 'USAGE')::pg_catalog.text]), '{}') FROM above WHERE role <> r.objid`},
	{mayRead("pg_authid"), `SELECT xmin FROM pg_catalog.pg_authid WHERE oid = r.objid`},
	{mayRead("pg_authid"), `SELECT xmax = 0 FROM pg_catalog.pg_authid WHERE oid = r.objid`},
}

func mayRead(catalog string) string {
	return "pg_catalog.has_table_privilege('pg_catalog." + catalog + "', 'SELECT')"
}

// readable says which of guarded the proxy's own user may read.
type readable [len(guarded)]bool

const openColumns = 3

// sql returns openColumns, then guarded, and then whether each of those may now be read.
func (r readable) sql() string {
	var values, rights strings.Builder
	for i, column := range guarded {
		if !r[i] {
			column.query = "NULL"
		}
		values.WriteString(", (" + column.query + ")")
		rights.WriteString(", " + column.right)
	}
	return `SELECT ` + backend.RoleHashSQL + `, pg_catalog.current_setting('scram_iterations', true), ` + backend.LoadedSQL + values.String() + rights.String() +
		` FROM (SELECT pg_catalog.to_regrole(pg_catalog.quote_ident($1))::pg_catalog.oid, $2::pg_catalog.name) r (objid, database)`
}

// Stamps reads stamps. It is safe for concurrent use.
type Stamps struct {
	Query   OwnQuery
	Reloads *Reloads
	Log     *slog.Logger

	readable  atomic.Value // as the latest stamp found
	warning   sync.Once
	triggered sync.Map // of the databases that had a login trigger at their latest stamp
}

// Read returns a login's stamp, but for Lost and Changes. It takes one cheap query.
func (s *Stamps) Read(ctx context.Context, database, user string) (Stamp, error) {
	assumed, _ := s.readable.Load().(readable)
	rows, err := s.Query(ctx, assumed.sql(), user, database)
	if wire.HasCode(err, "42501") {
		assumed = readable{}
		rows, err = s.Query(ctx, assumed.sql(), user, database)
	}
	if err == nil {
		if found := s.learn(rows[0]); found != assumed {
			rows, err = s.Query(ctx, found.sql(), user, database)
		}
	}
	switch {
	case wire.HasCode(err, CodeBadEncoding) && database != "":
		return s.Read(ctx, "", user)
	case wire.HasCode(err, CodeBadEncoding):
		return s.Read(ctx, "", "") // no role has a name that is not valid text
	case err != nil:
		return Stamp{}, err
	}
	row, values := rows[0], rows[0][openColumns:]
	s.Reloads.NoteText(row[2])
	stamp := Stamp{
		Rights: Rights{database: values[0], role: values[2], memberships: values[4], reloads: s.Reloads.count.Load() + s.Reloads.bad.Load()},
		Role:   row[0], Triggered: values[1] == "true", Validity: Validity(values[3]), Password: values[5], Settled: values[6] == "t",
	}
	stamp.Iterations, _ = strconv.Atoi(row[1]) // it is empty before version 16
	if stamp.Triggered {
		s.triggered.Store(database, true)
	} else {
		s.triggered.Delete(database)
	}
	return stamp, nil
}

// learn keeps what a stamp's row says of each right.
func (s *Stamps) learn(row []string) (r readable) {
	for i := range r {
		r[i] = row[openColumns+len(guarded)+i] == "t"
	}
	if s.readable.Store(r); !r[0] {
		s.warning.Do(func() {
			s.Log.Warn("the upstream URL's user may not read pg_database, so login triggers do not fire for each client")
		})
	}
	return r
}

// Triggered reports whether a database had a login trigger at its latest stamp.
func (s *Stamps) Triggered(database string) bool {
	_, triggered := s.triggered.Load(database)
	return triggered
}
