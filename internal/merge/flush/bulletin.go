package flush

import "strings"

// A look reads the locks of all connections, and each node needs one about twice a second. So among many nodes one that has found
// nobody waiting for long says until when that holds, by an advisory lock that is named after the time. The others only try those names.
// The lock lasts until its backend's next look, which comes early to renew it. See journal/polls.md.

// sharesFrom is the number of nodes from which their looks are worth sharing.
const sharesFrom = 8

const longestBulletin = 3 * lookLasts

// sharedLookStatement is lookStatement, but reads no lock if such a bulletin stands. A further row then has the time that is left.
// A bulletin's keys are the deadlock_timeout for which it holds, and its end in tenths of a second.
var sharedLookStatement = Statement{Params: lookStatement.Params, SQL: strings.NewReplacer("WITH listed AS (", `WITH clock AS MATERIALIZED (
  SELECT pg_catalog.int4xor(1885823084, (pg_catalog.date_part('epoch', timeout) OPERATOR(pg_catalog.*) 1e3)::pg_catalog.int4) AS class,
    pg_catalog.date_part('epoch', timeout) OPERATOR(pg_catalog.*) 10 AS timeout,
    pg_catalog.numeric_mod((pg_catalog.date_part('epoch', pg_catalog.statement_timestamp()) OPERATOR(pg_catalog.*) 10)::pg_catalog.numeric, 1e9)::pg_catalog.float8 AS now
  FROM CAST(pg_catalog.current_setting('deadlock_timeout') AS pg_catalog.interval) AS timeout
), bulletin AS MATERIALIZED (
  SELECT pg_catalog.max(till OPERATOR(pg_catalog.-) now) AS lasts
  FROM clock, pg_catalog.generate_series(now::pg_catalog.int4 OPERATOR(pg_catalog.+) 1, now::pg_catalog.int4 OPERATOR(pg_catalog.+) 6) AS till
  WHERE CASE WHEN pg_catalog.pg_try_advisory_lock_shared(class, till) THEN NOT pg_catalog.pg_advisory_unlock_shared(class, till) ELSE true END
), listed AS (`,
	"pg_catalog.pg_lock_status()", "pg_catalog.pg_lock_status() WHERE (SELECT lasts IS NULL FROM bulletin)",
).Replace(lookStatement.SQL) + `
UNION ALL SELECT (lasts OPERATOR(pg_catalog.*) 100)::pg_catalog.int4::pg_catalog.oid, 'lasts' FROM bulletin WHERE lasts IS NOT NULL
UNION ALL SELECT 0::pg_catalog.oid, 'posted' FROM clock, bulletin, (SELECT pg_catalog.date_part('epoch', GREATEST(pg_catalog.max(waited), '0')) OPERATOR(pg_catalog.*) 10 FROM waits) AS seen (longest)
WHERE CASE WHEN pg_catalog.pg_advisory_unlock_all() IS NULL OR lasts IS NOT NULL OR longest OPERATOR(pg_catalog.>=) (timeout OPERATOR(pg_catalog.*) 0.4) THEN false
  ELSE pg_catalog.pg_try_advisory_lock(class, pg_catalog.floor(now OPERATOR(pg_catalog.+) LEAST((timeout OPERATOR(pg_catalog.*) 0.4) OPERATOR(pg_catalog.-) longest, 4)
    OPERATOR(pg_catalog.+) LEAST(timeout OPERATOR(pg_catalog.*) 0.2, 2))::pg_catalog.int4) END`}

// ticketedLookStatement is that for a backend with a ticket, which it must keep. Its old bulletins go when it takes a later one.
var ticketedLookStatement = Statement{Params: lookStatement.Params, SQL: strings.Replace(sharedLookStatement.SQL, "pg_catalog.pg_advisory_unlock_all() IS NULL OR ", "", 1)}

// NoteNodes takes the number of nodes that use the server.
func (l *Lookout) NoteNodes(n int) { l.shares.Store(n >= sharesFrom) }
