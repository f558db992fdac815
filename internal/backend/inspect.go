package backend

import (
	"errors"
	"fmt"
	"strconv"

	"pgcarpool/internal/wire"
)

// writableSQL tells a standby, and a server that its configuration makes
// read-only. A role that is read-only by its own setting says nothing about the server.
const writableSQL = `pg_catalog.pg_is_in_recovery(),
CASE WHEN pg_catalog.current_setting('default_transaction_read_only')::pg_catalog.bool THEN EXISTS (
  SELECT FROM pg_catalog.pg_show_all_settings()
  WHERE name = 'default_transaction_read_only' AND source IN ('configuration file', 'command line')) END`

// neutral sets aside the client's settings that could fail a query of ours. Its timeouts may be too short for
// a cold catalog cache or a catalog's lock, and a schema on its search path may be half dropped.
const neutral = Undeferred + "; SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = 0; SET LOCAL search_path = pg_catalog; "

// inspectSQL reads what a new backend must be known by.
const inspectSQL = neutral + `SELECT ` + writableSQL + `,
pg_catalog.current_setting('server_version_num'),
pg_catalog.date_part('epoch', pg_catalog.pg_postmaster_start_time())::pg_catalog.numeric, r.objid,
ROW(r.objid, pg_catalog.current_setting('is_superuser'), d.objid, ARRAY(
  SELECT s::pg_catalog.text FROM pg_catalog.pg_db_role_setting s
  WHERE s.setrole IN (0, r.objid) AND s.setdatabase IN (0, d.objid) ORDER BY s.setrole, s.setdatabase))
FROM pg_catalog.pg_get_object_address('role', ARRAY[SESSION_USER], '{}') r,
  pg_catalog.pg_get_object_address('database', ARRAY[pg_catalog.current_database()], '{}') d`

const inspectColumns = 6

// ErrNotPrimary means that a server takes no writes, or does not answer in time.
var ErrNotPrimary = errors.New("not a working primary")

var errShape = errors.New("unexpected answer to the proxy's own query")

func (c *Conn) inspect(amongSeveral bool) error {
	rows, err := c.script(inspectSQL)
	if e, ok := errors.AsType[*wire.Error](err); ok && e.Class() == "42" {
		// The role may not read these catalogs, which says nothing of the server.
		return &Refusal{Err: ExplainRights(e).WithSeverity("FATAL"), Method: c.Method, Late: true}
	}
	if err != nil {
		return err
	}
	if err := writable(rows, amongSeveral); err != nil {
		return err
	}
	row := rows[0]
	if len(row) != inspectColumns {
		return errShape
	}
	c.server.started, c.Role, c.Defaults = row[3], row[4], row[5]
	c.Version, err = strconv.Atoi(row[2])
	return err
}

// writable reads writableSQL's columns. A lone read-only host is still used,
// so that clients get the server's own errors.
func writable(rows [][]string, amongSeveral bool) error {
	switch {
	case len(rows) != 1 || len(rows[0]) < 2:
		return errShape
	case rows[0][0] == "t":
		return fmt.Errorf("%w: it is a standby", ErrNotPrimary)
	case rows[0][1] == "t" && amongSeveral:
		return fmt.Errorf("%w: it is read-only", ErrNotPrimary)
	}
	return nil
}
