package backend

import "github.com/pgcarpool/pgcarpool/internal/pg/wire"

// DurableCondition is always true. Evaluated last in a transaction, it makes the commit wait for the disk and for any
// synchronous standby, and lets through the warning that the commit gives if it stops waiting. It sets both values even
// where they stay the same, or a reload could lower them before the commit.
const DurableCondition = `pg_catalog.set_config('synchronous_commit',
  CASE WHEN pg_catalog.texteq(pg_catalog.current_setting('synchronous_commit'), 'remote_apply') THEN 'remote_apply' ELSE 'on' END, true) IS NOT NULL
AND pg_catalog.set_config('client_min_messages',
  pg_catalog.replace(pg_catalog.current_setting('client_min_messages'), 'error', 'warning'), true) IS NOT NULL`

// UndurableNotice reports whether a notice says that a commit stopped waiting for its synchronous standby.
// After a cancel that warning has only the general SQLSTATE 01000, so it is known by the function that raises it.
func UndurableNotice(notice *wire.Error) bool {
	return notice.Severity == "WARNING" && routine(notice) == "SyncRepWaitForLSN"
}

// A commit waits only if its transaction has written to the log. The first of these does so in a subtransaction that is
// rolled back, so that not even logical decoding sees it. The second is for a role that may not do that.
var traceless = [...]string{
	`DO 'BEGIN IF NOT pg_catalog.pg_is_in_recovery() THEN PERFORM pg_catalog.pg_logical_emit_message(true, ''pgcarpool'', '''');
RAISE EXCEPTION ''undone''; END IF; EXCEPTION WHEN raise_exception THEN END'`,
	`SELECT pg_catalog.lo_unlink(pg_catalog.lo_create(0)) WHERE NOT pg_catalog.pg_is_in_recovery()`,
}

// MayBarrierSQL is true if the role may run one of those. The OIDs are of pg_logical_emit_message, lo_create and lo_unlink.
const MayBarrierSQL = `(pg_catalog.has_function_privilege(3577::pg_catalog.oid, 'EXECUTE') AND ` + MayRunBlocksSQL + ` IS TRUE
OR pg_catalog.has_function_privilege(715::pg_catalog.oid, 'EXECUTE') AND pg_catalog.has_function_privilege(964::pg_catalog.oid, 'EXECUTE'))`

// Barrier makes all earlier commits on a server durable, by a durable commit that changes nothing: the disk and the
// standbys take the log in order. run must send a simple Query to an idle backend, and watch for an UndurableNotice.
func Barrier(run func(sql string) error) (err error) {
	for _, write := range traceless {
		sql := Undeferred + "; SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = 0; SET LOCAL exit_on_error = off; " + write + "; SELECT WHERE " + DurableCondition
		if err = run(sql); wire.HasCode(err, "25006") { // the role is read-only by default
			err = run("SET transaction_read_only = off; " + sql)
		}
		if e, refused := wire.Refusal(err); !refused || e.Class() != "42" {
			break
		}
	}
	return err
}
