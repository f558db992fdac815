# A wait for a deferred key timed out

Case: `wrong-deferred-key-wait-times-out`. Found by a model testing timeouts.

**How it showed.** An insert waited 1.5 s for the parent of a deferred foreign key, as Django makes them, and got 57014 from a `statement_timeout` of 500 ms.
Directly that wait is in the commit, which the timeout does not cover.

**Cause.** A row that waits alone has its deferred keys checked at once, and its client's deadline ended that wait like any other.

**Fix.** If all of the table's foreign keys are deferred, and the row's latest wait was for a parent, the timeout is doubled and the row goes again.
It is not lifted, since the next wait may be for the row's own key. `transaction_timeout` and `lock_timeout` still end the wait.

**Cost.** Each doubling sends the row through a flush again, which it rolls back, and loses its place in the server's queue. That is at most once a second.

**Test.** `TestStatementTimeoutSparesAWaitForADeferredKey` in test/merging. All parts but "its own key first", which guards the opposite, were seen to fail without the fix.

**Left.** The case now has an immediate key too. All keys are checked together, so a locked immediate one could hide behind the deferred one, and the row would be stored after its timeout.
A wait for a parent *table* has no context, and is known only where the node waits for that table by itself: for a plain insert that draws an ID.

**Reasoned, not tried.** Leaving such rows to their sessions is exact, but a crowd behind one parent would then hold every backend for replays, for as long as the lock lasts.
