# `EXECUTE` was parsed before the rest of its query

**Found by:** a model testing prepared statements and sequences (`loss-execute-empties-the-permanent-table-for-a-temporary-one`).

**How it showed:** `CREATE TEMP TABLE staging ..; EXECUTE clear` emptied the permanent table. With no such table it failed with 42P01. In a
transaction, `LOCK ..; EXECUTE` took its snapshot before the lock.

**Cause:** The statement was given to the backend before any of the query ran.

**Fix:** Where the earlier statements can matter, the statement's `PREPARE` goes into the query just ahead of its `EXECUTE`. One that came by
Parse, or under other settings, has no such text. It is given first as before, and `DISCARD PLANS` makes the server parse it again in its turn.

**Still open:** That second kind still fails with 42P01 if its table does not exist before the query, and takes the snapshot unless the query
[starts with its `LOCK` or `SET TRANSACTION`](lending-took-the-snapshot.md) (`wrong-statement-is-parsed-ahead-of-its-request`). The first kind does
not fail with 0A000 in such a query if its result has changed (`wrong-execute-misses-a-changed-result`). Splitting the query would change where its transaction ends.

**Tried:** Giving a statement that returns rows to the backend first brings the 0A000. But `CREATE TABLE ..; EXECUTE` of a dropped table's
`SELECT` then fails with 42P01, which trades a missing error for a needless one. Not kept.

**Test:** The scripts on `EXECUTE` in test/sessions/testdata/plans.txt, and `TestExecuteTakesNoSnapshotBeforeTheLockInItsQuery`.
