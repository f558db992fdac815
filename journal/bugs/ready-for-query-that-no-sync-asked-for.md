# An insert that had not run was answered without an error

Case: `loss-asyncpg-insert-succeeds-without-running`. Found by a model testing drivers.

**How it showed.** An asyncpg connection that listened got `None` from `fetchval` of an insert, with no error and no row, 11 times in 156 terminated backends.

**Cause.** After Parse and Flush the session may give up its backend, and reads its state first. If the backend was lost then, it sent the ReadyForQuery
that is owed to a finished request, ahead of its FATAL error. But no Sync had been served, and the client took it for the end of its Bind and Execute.

**Fix.** That ReadyForQuery is sent only where a Sync or Query is being answered. It costs nothing.

**Test.** `TestLossAfterAFlushedParseGivesNoReadyForQuery` in test/sessions.
