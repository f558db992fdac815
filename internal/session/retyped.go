package session

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// The node finds out that a prepared statement's result has changed, but the server raises the error, in its own language
// and with its own fields. It needs no DDL for that: two of its schemas have a type of this name, so the search path decides.
const (
	firstPathSQL  = "SELECT WHERE pg_catalog.set_config('search_path', 'pg_catalog', true) IS NULL"
	secondPathSQL = "SELECT WHERE pg_catalog.set_config('search_path', 'information_schema, pg_catalog', true) IS NULL"
	retypedSQL    = "SELECT NULL::_pg_user_mappings"
)

// failRetyped has the server fail at this point of the pipeline, as for a result that has changed.
func (l *link) failRetyped() {
	l.Run(firstPathSQL)
	l.Parse(nil, []byte(retypedSQL), nil, relay.Hidden()) // a named one would stay, since the server skips all behind its error
	l.Run(secondPathSQL)
	l.Describe(wire.KindStatement, nil, relay.Hidden())
	l.Fail(sqlerr.ResultChanged()) // for a role that may not use information_schema
}

// askRetyped returns that error to a session that has no backend.
func (s *session) askRetyped() *wire.Error {
	ctx, cancel := context.WithTimeout(s.signals.Context(), asideTimeout)
	defer cancel()
	e := sqlerr.ResultChanged() // if none can be had
	_ = s.m.pool.WithLogin(ctx, s.client.Login, func(ctx context.Context, conn *backend.Conn) error {
		_, err := conn.Script(ctx, firstPathSQL+"; PREPARE pgcarpool_retyped AS "+retypedSQL+"; "+secondPathSQL+"; EXECUTE pgcarpool_retyped")
		if wire.HasCode(err, e.Code) {
			e = asServerError(err)
		}
		_, err = conn.Script(ctx, "DEALLOCATE pgcarpool_retyped")
		return err
	})
	return e
}
