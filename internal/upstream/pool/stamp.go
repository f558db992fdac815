package pool

import (
	"context"
	"strconv"
	"time"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
)

// Stamp changes whenever an earlier Admission of a login may have come to be out of date, but for its role's password and attributes.
type Stamp struct {
	role       string // backend.RoleHashSQL
	database   string // its OID and version
	reloads    uint64
	lost       time.Time // when the server last terminated one of the login's backends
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

// Stamp reads a login's stamp, by one cheap query.
func (p *Pool) Stamp(ctx context.Context, database, user string) (Stamp, error) {
	minute := time.Now().Unix() / 60
	sql, args := stampSQL, []string{user, database}
	if p.denied.Load() == minute {
		sql, args = roleStampSQL, args[:1]
	}
	rows, err := p.queryOwn(ctx, (*backend.Conn).QueryPrepared, sql, args...)
	switch {
	case wire.HasCode(err, "42501") && sql == stampSQL:
		if p.denied.Swap(minute) == 0 {
			p.log.Warn("the upstream URL's user may not read pg_database, so login triggers do not fire for each client", "error", err)
		}
		return p.Stamp(ctx, database, user)
	case wire.HasCode(err, CodeBadEncoding) && database != "":
		return p.Stamp(ctx, "", user)
	case wire.HasCode(err, CodeBadEncoding):
		return p.Stamp(ctx, "", "") // no role has a name that is not valid text
	case err != nil:
		return Stamp{}, err
	}
	row := rows[0]
	p.noteLoadedText(row[2])
	stamp := Stamp{role: row[0], database: row[3], reloads: p.reloads.Load(), Triggered: row[4] == "true"}
	stamp.Iterations, _ = strconv.Atoi(row[1]) // it is empty before version 16
	p.mu.Lock()
	defer p.unlock()
	if delete(p.triggered, database); stamp.Triggered {
		p.triggered[database] = true
	}
	if g := p.groups[groupKey{database: database, user: user}]; g != nil {
		stamp.lost = g.lost
	}
	return stamp, nil
}
