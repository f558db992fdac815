# A replication origin or a backup that code started reached other clients, or was dropped

Found by a model testing the operator's tools.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `leak-replication-origin-of-dynamic-sql-reaches-other-clients` | A loader set its origin by `EXECUTE format('SELECT %I(%L)', ..)`. Other clients' rows carried it, so a consumer of local changes never got them | A value was looked up among the database's functions, but not among the built-in ones whose state cannot be read | A value that names or calls one of those costs the backend, which its client keeps if a spare pin is left |
| `loss-backup-started-by-a-sql-runner-is-aborted` | `run('SELECT pg_backup_start(..)')` succeeded, and `pg_backup_stop` got 55000 | Such a value might be mere data, so the backend was closed and not kept | The same |
| `leak-replication-origin-of-an-atomic-function-reaches-other-clients`, `leak-backup-of-an-atomic-function-reaches-another-client` | The same leak, through a `BEGIN ATOMIC` function or a view | A parsed definition names a built-in function by its OID, and only that of `setseed` was known | The other nine are known too |
| `leak-origin-started-through-a-helper-function`, found by a model testing those fixes | The same leak, with the name in a table, a variable or another function's literal | No text that the proxy examines has the name | If the cluster has an origin that is no subscription's, the session is asked after dynamic SQL. Where its role may not ask, but its login or some function could set one, the backend is closed |

**Cost.** One more query after dynamic SQL, and a login too where the backend is closed. After a change of password that can [end the role's clients](no-backend-for-an-old-password.md)
(`wrong-dynamic-sql-ends-clients-beside-an-origin`). At first it was closed for every role, as a model testing the fix found.
The narrower test then missed a right that a login has only by `SET LOCAL ROLE` (`leak-origin-set-under-set-local-role`), so it now reads the function's grants too. It also asks for a superuser among the login's roles (`leak-origin-set-under-a-superuser-role`). That model found both. Data that names such a function takes a spare pin, or closes a backend, if it is given to dynamic SQL or to code that cannot be read.

**Tried first.** Pinning for whatever a value that begins like a command may leave. By reading, prose such as "Select a file; load it" would then have used up pins.
Then any pin for a value that names such a function. A model testing that used up all pins with stored text (`wrong-text-that-mentions-setseed-pins-its-writer`); `TestValueThatMentionsASeedTakesOnlyASparePin` fails on that build.

**Open.** Without a spare pin the state reaches nobody, and its owner loses it (`loss-backup-of-a-sql-runner-is-aborted-when-pins-are-scarce`).

So it does if the function's name comes from a table, a variable or another function's literal. A backup that is started so stays on the backend, and so does an origin
if the role may not read `pg_replication_origin`, `pg_proc` or `pg_roles` (`leak-backup-whose-function-is-named-by-a-table`). No SQL shows that a session has a backup.
Closing the backend after all dynamic SQL was judged on paper: it would cost a login for each call of every ordinary function that builds a query.

**Tests,** each seen to fail without its fix: the two scripts on "a seed that dynamic SQL" makes, and "state that a parsed definition leaves" in test/sessions/testdata/settings.txt, and the two tests of test/sessions/origin_test.go.
