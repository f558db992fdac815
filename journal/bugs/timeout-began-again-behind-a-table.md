# A waiting row's timeout began again behind its table's lock

Case: `wrong-timeout-begins-again-behind-a-table-lock`. Found by a model testing recent fixes to locks.

**How it showed.** An insert into a `serial` table waited for a migration and for its parent row. With a `statement_timeout` of 6 s, it was stored after 7.5 s.

**Cause.** Since [a fix](waiting-row-locked-its-sequence-first.md), a turn waits for the table in a statement of its own. The server then started the timer again for the insert.
A turn's wait for parent tables was not counted either.

**Fix.** The insert gets only what those waits have left.

**Cost.** One more short statement in such a turn.

**Test.** `TestWaitForItsTableCountsTowardsARowsTimeout` in internal/merge/flush, seen to fail without the fix.
