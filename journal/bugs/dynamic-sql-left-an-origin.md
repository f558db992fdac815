# A replication origin or a backup that code started reached other clients, or was dropped

Found by a model testing the operator's tools.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `leak-replication-origin-of-dynamic-sql-reaches-other-clients` | A loader set its origin by `EXECUTE format('SELECT %I(%L)', ..)`. Other clients' rows carried it, so a consumer of local changes never got them | A value was looked up among the database's functions, but not among the built-in ones whose state cannot be read | A value that names or calls one of those pins its client |
| `loss-backup-started-by-a-sql-runner-is-aborted` | `run('SELECT pg_backup_start(..)')` succeeded, and `pg_backup_stop` got 55000 | Such a value might be mere data, so the backend was closed and not kept | The same |
| `leak-replication-origin-of-an-atomic-function-reaches-other-clients`, `leak-backup-of-an-atomic-function-reaches-another-client` | The same leak, through a `BEGIN ATOMIC` function or a view | A parsed definition names a built-in function by its OID, and only that of `setseed` was known | The other nine are known too |

**Cost.** Data that names such a function pins its client if it is given to dynamic SQL, or to code that cannot be read.

**Tried first.** Pinning for whatever a value that begins like a command may leave. By reading, prose such as "Select a file; load it" would then have used up pins.

**Open.** `leak-origin-whose-function-is-named-by-a-table`: the command begins with a literal and takes the function's name from a table. `DISCARD ALL` leaves an origin, and only a privileged role may ask for one.
Closing the backend after all dynamic SQL was judged on paper: it would cost a login for each call of every ordinary function that builds a query.

**Tests,** each seen to fail without its fix: "a seed that dynamic SQL takes from a value" and "state that a parsed definition leaves" in test/sessions/testdata/settings.txt.
