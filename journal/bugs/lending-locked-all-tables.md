# Lending locked the tables of all prepared statements

Case: `hang-unproved-call-locks-the-tables-of-all-prepared-statements`. Found by a model testing what passes through.

**How it showed.** A call with dynamic SQL waited for the migration of a table that it did not touch, or held that up.

**Cause.** The node parses all of a client's statements ahead of code that might execute one. Each Parse waited for its locks, and kept them.

**Fix.** Each waits 1 ms, and its savepoint is rolled back. In autocommit they go ahead of the client's Parse. One that is left out is tried again ahead of the next such code.

**Cost.** Code that does execute a statement whose table is locked just then gets 26000, where directly it waits.

**Left.** Behind another statement of a pipeline in autocommit no savepoint is allowed, so the locks last until its Sync.

**Test.** `TestHiddenStatementsTakeNoSnapshotAndKeepNoLock` in test/sessions, and the case.
