# A migration comes between an insert's Parse and its Bind

Fixed for a new column, and open for the rest. Case: `wrong-migration-comes-between-an-inserts-parse-and-bind`, which now drops a column.

**How it shows.** A driver sends Parse, Describe and Flush, and binds once it has the answer. Directly the Parse holds the table's lock until the Sync, so a migration waits.
A node answers that Parse itself and holds nothing, so the Bind can find another result and fail with 0A000. Nothing is stored.

A named statement would fail at its next use anyway, and asyncpg tries again by itself. But postgres.js with `prepare: false` never sees this error directly, and hands it to the application.

**Tried.** 50 connections of postgres.js 3.4 each sent 100 inserts with `RETURNING *`, through 24 backends of PostgreSQL 18. One run each, on three shared cores of a busy machine.

| Build | No migration | `ADD COLUMN` every 0.1 s |
|---|---|---|
| As it was | 0.7 s, 2,514 commits | 223 errors in 9 migrations |
| The Parse goes to a backend, which is kept for the Bind | 4.1 s, 5,000 commits | none in 54 |
| **The star is spelled out when the result has grown** | 0.8 s, 2,438 commits | none in 14 |

Keeping the backend is exact for every migration, and takes two lines. But no insert of these drivers merges then, each holds a backend for a round trip to its client,
and a client that takes over 100 ms still loses the backend to one that waits. Doing so only for `RETURNING *` would leave a changed type open, and still end merging for the commonest form.

A wrong guess on the way: that leaving the Parse to the server was enough. The session gave the backend back before the Bind, so that the row could merge, and 149 inserts failed in 9 migrations.

Not built: one transaction for each table that holds its lock for all clients in between. The migration would queue behind that, and those clients' flushes behind the migration.

**Fix.** If the result has only gained columns at its end, and nothing has run since the Parse, the insert runs with the described columns in place of its star (`columns.go`).
The reply and the stored row are then those of an insert that came first. Nothing is done until the results differ, so other inserts pay nothing.

**Left.** A returned column that is dropped, renamed or given another type. The value that the client was promised no longer exists. The insert fails before it runs, and can be sent again.

**Tests.** `TestInsertIsAnsweredAsDescribedAfterANewColumn` and `TestClientsOwnNewColumnFailsItsInsert` in test/sessions.
