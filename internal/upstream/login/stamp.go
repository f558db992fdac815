package login

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Admission is how the server admitted a login.
type Admission struct {
	Method   backend.Method
	Defaults *backend.Defaults // for the client's backend.Login
	Warnings string            // the messages that it sent with its consent, such as of a password that will soon expire
}

// Stamp changes whenever an earlier Admission of a login may have come to be out of date, but for its role's password and attributes.
type Stamp struct {
	Role       string // backend.RoleHashSQL
	database   string // its OID and version
	reloads    uint64
	Lost       time.Time // when the server last terminated one of the login's backends
	Iterations int       // scram_iterations, or 0 if the server has no such setting
	Triggered  bool      // the database may have a login trigger
}

const (
	stampColumns = `SELECT ` + backend.RoleHashSQL + `, pg_catalog.current_setting('scram_iterations', true), ` + backend.LoadedSQL
	stampRole    = ` FROM (SELECT pg_catalog.to_regrole(pg_catalog.quote_ident($1))::pg_catalog.oid) r (objid)`

	stampSQL = stampColumns + `, ROW(d.oid, d.xmin), pg_catalog.to_jsonb(d) ->> 'dathasloginevt'` + stampRole +
		` LEFT JOIN pg_catalog.pg_database d ON d.datname = $2`
	roleStampSQL = stampColumns + `, NULL, NULL` + stampRole

	// CodeBadEncoding is the server's answer to a look-up of a name that is not valid text.
	CodeBadEncoding = "22021"
)

// Stamps reads stamps. It is safe for concurrent use.
type Stamps struct {
	Query   func(ctx context.Context, sql string, args ...string) ([][]string, error) // as the proxy's own user
	Reloads *Reloads
	Log     *slog.Logger

	denied    atomic.Int64 // the minute in which that user was last denied pg_database
	triggered sync.Map     // of the databases that had a login trigger at their latest stamp
}

// Read returns a login's stamp, but for Lost. It takes one cheap query.
func (s *Stamps) Read(ctx context.Context, database, user string) (Stamp, error) {
	minute := time.Now().Unix() / 60
	sql, args := stampSQL, []string{user, database}
	if s.denied.Load() == minute {
		sql, args = roleStampSQL, args[:1]
	}
	rows, err := s.Query(ctx, sql, args...)
	switch {
	case wire.HasCode(err, "42501") && sql == stampSQL:
		if s.denied.Swap(minute) == 0 {
			s.Log.Warn("the upstream URL's user may not read pg_database, so login triggers do not fire for each client", "error", err)
		}
		return s.Read(ctx, database, user)
	case wire.HasCode(err, CodeBadEncoding) && database != "":
		return s.Read(ctx, "", user)
	case wire.HasCode(err, CodeBadEncoding):
		return s.Read(ctx, "", "") // no role has a name that is not valid text
	case err != nil:
		return Stamp{}, err
	}
	row := rows[0]
	s.Reloads.NoteText(row[2])
	stamp := Stamp{Role: row[0], database: row[3], reloads: s.Reloads.count.Load(), Triggered: row[4] == "true"}
	stamp.Iterations, _ = strconv.Atoi(row[1]) // it is empty before version 16
	if stamp.Triggered {
		s.triggered.Store(database, true)
	} else {
		s.triggered.Delete(database)
	}
	return stamp, nil
}

// Triggered reports whether a database had a login trigger at its latest stamp.
func (s *Stamps) Triggered(database string) bool {
	_, triggered := s.triggered.Load(database)
	return triggered
}
