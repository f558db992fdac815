package check

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

const databasesSQL = `SELECT datname FROM pg_catalog.pg_database WHERE datallowconn AND NOT datistemplate ORDER BY 1`

// eachDatabase runs the tests of what is each database's own, wherever the upstream URL's user may enter.
func eachDatabase(ctx context.Context, upstream *primary.Upstream, vouched []string) (findings []Finding) {
	var databases [][]string
	err := visit(ctx, upstream, upstream.Own().Database, func(conn *backend.Conn) (err error) {
		databases, err = conn.Query(ctx, databasesSQL)
		return err
	})
	if err != nil {
		return []Finding{rolesRights.is(Warning, "not tested: %v", err)}
	}
	var cached, owners []Finding
	var untested []string
	var firstCause error
	for _, row := range databases {
		err := visit(ctx, upstream, row[0], func(conn *backend.Conn) error {
			lacking, err := rights(ctx, conn, row[0])
			narrow, sequenceErr := cachedSequences(ctx, conn, row[0])
			findings, cached = append(findings, lacking...), append(cached, narrow...)
			owners = append(owners, unproved(ctx, conn, row[0], vouched)...)
			return cmp.Or(err, sequenceErr)
		})
		if err != nil {
			untested, firstCause = append(untested, row[0]), cmp.Or(firstCause, err)
		}
	}
	if firstCause != nil {
		findings = append(findings, rolesRights.is(Warning, "not tested in %s; in the first, %v", strings.Join(untested, ", "), firstCause))
	}
	if len(findings) == 0 {
		findings = append(findings, rolesRights.is(OK, "in every database, each role that may log in has what the proxy's own queries need"))
	}
	if len(owners) == 0 && firstCause == nil {
		owners = append(owners, sharing.is(OK, "every table, view and function can be used on a shared backend"))
	}
	return slices.Concat(findings, owners, cached)
}

// visit logs in to a database as the upstream URL's user.
func visit(ctx context.Context, upstream *primary.Upstream, database string, do func(*backend.Conn) error) error {
	login := upstream.Own()
	login.Database = database
	conn, err := upstream.Dial(ctx, login, backend.Own)
	if err != nil {
		return err
	}
	defer conn.Quit()
	return do(conn)
}
