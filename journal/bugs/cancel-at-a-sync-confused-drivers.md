# A cancel at a Sync put drivers out of step

Found by a model testing drivers under `pg_cancel_backend`.

**How it showed.** After a cursor of postgres.js 3, inserts got each other's `RETURNING` rows. psycopg 3.2 stayed in pipeline mode for good after `executemany(returning=True)`.

**Cause.** Both fetch their results with a Flush, and send the Sync later. The statement that [raises the commit's level](../durable-commits.md) stands ahead of that Sync,
and a cancel that hit it was relayed. postgres.js then sends [a Sync too many](extra-sync-confirmed-the-next-statement.md), and psycopg gets a result too many.

**Fix.** If a cancel hits a message of the proxy's own ahead of a Sync, and the client waits for no result, the connection is reset. The server has rolled back.
No error is sent, since psycopg is stuck after a FATAL one too, and takes its connection for open.
Reading the code showed a sibling: behind a `COMMIT` outside a block, the raise's error denied what was stored. That is now 08007.

**Reasoned, and not tried.** Leaving out the raise after a Flush would spare the session. But each such request would then have the limits of a simple Query:
some reads wait for an absent standby, and some writes of hardened roles get 08007. Raising at the Flush would show the raised settings to the pipeline's later statements.

**Cost.** A cancel in that moment ends the session, where a server ignores it. The client cannot tell that nothing was committed. That is open, as `wrong-cancel-at-a-closing-sync-resets-the-connection`.

**Tests.** `TestCancelledSyncGivesNoErrorBehindAllResults` and `TestCancelledSyncDeniesNoCommitAheadOfIt` in test/sessions, which failed without the fix.
