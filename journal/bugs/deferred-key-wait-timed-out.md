# A wait for a deferred key times out

Still open. Case: `wrong-deferred-key-wait-times-out`. Found by a model testing timeouts.

**How it shows.** An insert waits 1.5 s for the parent of a deferred foreign key, as Django makes them, and gets 57014 from a `statement_timeout` of 500 ms.
Directly that wait is in the commit, which the timeout does not cover.

**Cause.** A row that waits alone has its deferred keys checked at once, and its client's deadline ends that wait like any other.

**Tried, and undone.** If all of the table's foreign keys were deferred, and the row's latest known wait was for a parent, the timeout was doubled and the row went again.
A model testing that fix found three worse bugs:

- A wait for a table or a partition has no context, so a row that had once been held for a parent still counted as waiting for it. Behind a `CREATE INDEX` on its own table,
  or a migration that locked the parent table and its partition, its timeout doubled without end. It was stored after 6 s, where a direct client got 57014 at 0.5 s.
- [`lock_timeout` counts twice](still-open.md) for such a parent. A client with both timeouts had got 57014, and now had its row stored where a direct one got 55P03.
- In an outage or a pause the timeout went on doubling, and a row that has waited for a lock is excused from `park-timeout`. So it got no answer at all.

`TestStatementTimeoutEndsAWaitAheadOfADeferredKey` in test/merging guards against the first. Its part "its partition" was seen to fail with the fix.

**Reasoned, not tried.** Leaving such rows to their sessions is exact, but a crowd behind one parent would then hold every backend for replays, for as long as the lock lasts.
