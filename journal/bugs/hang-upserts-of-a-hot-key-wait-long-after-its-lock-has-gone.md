# Upserts of a hot key waited long after its lock had gone

Case: hang-upserts-of-a-hot-key-wait-long-after-its-lock-has-gone

**Found by** a model testing at the limits.

**How it showed.** Four nodes, commits of 10 ms, and a hot row that was held for 2 s: the rate stayed at a tenth for 30 s, and thousands of valid rows got 53000.

**Cause.** A row that had been blocked stayed among the retries, which went 64 to a commit and did not fold. Others sat out pauses of up to 8 s, or took the row with a commit each, so that flushes timed out behind them.

**Fix.** A row that gets past a lock wakes those that have met it, and they go back to their usual queue. For a hot key only two rows of a node wait on backends. See [after a lock](../after-a-lock.md).

**Test.** `TestCrowdMergesOnceItsLockHasGone`, and the case in `test/known/timed`.
