# A chained transaction failed without an error

Case: `wrong-chained-transaction-fails-without-an-error`. Found by a model testing sessions. [A fix](restart-ended-plain-sessions.md) had caused it.

**How it showed.** `COMMIT AND CHAIN` succeeded, and its ReadyForQuery said that the new transaction had failed.

**Cause.** The node reads the new block's modes inside it. A cancel of that query failed the block, and its error was dropped.

**Fix.** The node opens the block again, by `ROLLBACK AND CHAIN` or by the client's own `BEGIN`. If that keeps failing for 30 s, the backend counts as lost.

**Test.** `TestChainedBlockOutlivesACancelOfTheQueryBehindIt` in test/sessions.
