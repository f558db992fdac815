package backend

import "pgcarpool/internal/pg/wire"

// DurableCommit, run last in an inserting transaction, makes its commit wait for the disk, and lets through the
// warning that the commit gives if it stops waiting for a standby. It returns one row with no columns.
const DurableCommit = "SELECT WHERE " + DurableCondition

// DurableCondition is DurableCommit as an expression, which is always true. It leaves stricter settings as they are.
const DurableCondition = `CASE WHEN pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) 'off'
  THEN pg_catalog.set_config('synchronous_commit', 'on', true) IS NOT NULL ELSE true END
AND CASE WHEN pg_catalog.current_setting('client_min_messages') OPERATOR(pg_catalog.=) 'error'
  THEN pg_catalog.set_config('client_min_messages', 'warning', true) IS NOT NULL ELSE true END`

// UndurableNotice reports whether a notice says that a commit stopped waiting for its synchronous standby.
// After a cancel that warning has only the general SQLSTATE 01000, so it is known by the function that raises it.
func UndurableNotice(notice *wire.Error) bool {
	return notice.Severity == "WARNING" && routine(notice) == "SyncRepWaitForLSN"
}
