# A sleeping queue missed the gap between two locks

Case: `wrong-sleeping-queue-misses-the-gap-between-two-locks`. Found by a model testing [the fix](each-setting-polled-a-locked-table.md) that caused it.

**How it showed.** A migration locked a table twice in a row. Directly two roles' inserts got in between; through a node the second timed out.

**Cause.** Its queue went to sleep behind the first one's ticket, before it had waited long enough to take its own.

**Fix.** A queue sleeps only once it has tried for a ticket and found no backend free.

**Cost.** Each queue polls for the first 300 ms again. The earlier bug's case and test still pass.

**Test.** `TestSecondQueueGetsInBetweenTwoLocks` in internal/merge, under a fake clock, seen to fail without the fix.
