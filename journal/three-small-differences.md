# Three differences that became stated limits

A model that compared a node with a direct connection on 18 saw these. Each also shows on a build from before units merged. Two are [open cases](bugs/prepared-statements-differ-in-small-ways.md) again.

| Script | Difference | Why it stays |
|---|---|---|
| `limit-prepared-statement-may-get-either-plan` | A replayed row gets a custom plan, where its client's statement would by then have a generic one. A bad parameter fails at the Bind in place of the Execute. If no row needs the value, as in an `UPDATE` that finds none, it fails where the generic plan succeeds | A direct client gets that same error in its first five uses, and later whenever the planner's costs favour it. With `plan_cache_mode` set, the script's replies are all equal. Since units merge, an insert of several rows shows it too |
| `limit-function-reads-its-literals-anew` | After `SET timezone`, a function's literal time is read in the new zone. A direct session keeps the old value | Any other session's `CREATE SCHEMA` has the same effect directly. Keeping the value would need a pin |

## The third was fixed

The node's 0A000 for a changed result had no `L` field. That does not happen without a proxy, and is no refusal, so it could not stay a limit. The line changes with each release, so only the server can give it.

| Way | Result |
|---|---|
| Change a temporary view under a prepared statement | Not built. It needs a right, fires event triggers, and fails on a standby |
| Change the search path under `SELECT NULL::_pg_user_mappings` | Kept. `pg_catalog` has an array type of that name, and `information_schema` a view. The error equals a direct one on 15, 18 and 19 |

A statement that passes through fails so in the round trip that it took before. A merged insert asks on a backend that no client uses.
The node's own error remains for a role that may not use `information_schema`, or that can have no backend. The test is `wrong-error-of-the-node-names-no-source-line`.
