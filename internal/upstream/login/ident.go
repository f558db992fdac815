package login

import (
	"context"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// identSQL finds a line with ident that may fit a login, behind none that surely does. fits is NULL where only the server can tell.
const identSQL = `WITH rule AS (SELECT line_number, auth_method,
  CASE type WHEN 'host' THEN true WHEN 'local' THEN false END
  AND CASE WHEN address = 'all' THEN true WHEN netmask IS NULL THEN NULL WHEN family(address::inet) <> family(inet_client_addr()) THEN false
    ELSE address::inet & netmask::inet = inet_client_addr() & netmask::inet END
  AND CASE WHEN $3::bool THEN 'replication' = ANY (database) WHEN database && ARRAY['all', $1] THEN true
    WHEN NOT EXISTS (SELECT FROM unnest(database) name WHERE name ~ '^(/|same)') THEN false END
  AND CASE WHEN user_name && ARRAY['all', $2] THEN true WHEN NOT EXISTS (SELECT FROM unnest(user_name) name WHERE name ~ '^[/+]') THEN false END AS fits
FROM pg_hba_file_rules())
SELECT 1 FROM rule r WHERE auth_method = 'ident' AND fits IS NOT FALSE AND NOT EXISTS (SELECT FROM rule WHERE fits AND line_number < r.line_number)`

// OwnQuery runs a query as the proxy's own user.
type OwnQuery func(ctx context.Context, sql string, args ...string) ([][]string, error)

// HasIdentRule reports whether pg_hba.conf is known to have a line that may admit a login by ident.
func HasIdentRule(ctx context.Context, query OwnQuery, login backend.Login, kind backend.Replication) (bool, error) {
	rows, err := query(ctx, `SELECT 1 WHERE has_function_privilege('pg_hba_file_rules()', 'EXECUTE')`)
	if len(rows) > 0 {
		rows, err = query(ctx, identSQL, login.Database, login.User, strconv.FormatBool(kind == backend.Physical))
	}
	if e, refused := wire.Refusal(err); refused && (e.Class() == "42" || e.Class() == "58") { // the server cannot read the file itself
		return false, nil
	}
	return len(rows) > 0, err
}
