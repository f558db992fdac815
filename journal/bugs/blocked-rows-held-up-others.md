# Rows that waited for a lock held up others

Cases: `hang-locked-parent-row-stops-other-clients`, `wrong-upserts-time-out-on-other-clients-locked-keys`. Found by a model in an earlier test of
0.1.0.

**How it showed.** Ten inserts waited for one locked parent row, and other clients' bad rows got 53300 after 30 s. While 20 of 200 keys were locked,
upserts of the others ran into their `statement_timeout`.

**Cause.** A blocked row kept a replay's backend for as long as its lock lasted. A flush found its blocked rows one at a time, and each wait
lengthened the next.

**Fix.** Any row that meets a lock goes to the [waiting room](../one-flush.md#rows-that-wait-for-a-lock), where such rows take turns on a few
backends. Their keys are remembered and skip the flush, and flushes of that table wait less for a lock.

**Cost.** A row that only polls notices the end of its lock a little late.

**Test.** `TestWaitersStopNoOtherRow`, `TestEachWaiterGetsItsTurn` and `TestReturningWaitersStopNoOtherUpsert` in test/merging, and `TestLockedKeysTimeOutNoOtherUpsert` in internal/merge.
