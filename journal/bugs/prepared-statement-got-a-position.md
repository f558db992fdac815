# A prepared statement's lock timeout had a position

Case: `wrong-bind-at-a-locked-table-gets-a-position`. Found by a model that looked into a test which failed now and then.

**How it showed.** A prepared statement that passed through met its `lock_timeout` at a locked table. The 55P03 had a position, where a direct client's has none.

**Cause.** The statement is parsed anew in each lease, and the error was that Parse's.

**Fix.** A lock timeout or a deadlock in such a Parse loses its position.

**Cost.** A server does give one if DDL has made it parse the statement again. The node cannot know that, and gives none.

**Test.** `TestLockTimeoutOfAPreparedStatementHasNoPosition` in test/merging, seen to fail without the fix.
