# A chained commit got 08007 behind a fence

Case: `wrong-chained-commit-gets-08007-when-primary-is-made-read-only`. Found by a model testing failovers.

**How it showed.** The primary was made read-only while `BEGIN; INSERT ..; COMMIT AND CHAIN` ran. The row was stored and no backend failed, but the client got 08007.

**Cause.** The reload left the commit's level in doubt. That takes a second backend, and the pool had left the primary.

**Fix.** As at a connection limit, the empty transaction is ended, the doubt is settled on the client's own backend, and one like it is begun.

**Cost.** None for other commits. This one is answered only after the wait for a second backend.

**Open.** `wrong-commit-amid-a-query-gets-08007-when-primary-is-made-read-only`: a query that goes on to work [has no idle backend](commit-that-goes-on.md).

**Test.** `TestChainedCommitSucceedsOnAPrimaryThatIsMadeReadOnly` in test/access, which failed without the fix.
