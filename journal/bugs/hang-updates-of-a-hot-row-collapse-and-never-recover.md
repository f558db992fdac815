# Updates of a hot row collapsed, and never recovered

Case: hang-updates-of-a-hot-row-collapse-and-never-recover

**Found by** a model testing at the limits.

**How it showed.** Three nodes, commits of 5 ms and 1,000 updates a second of one row: under 200 a second were done, for as long as the load lasted. The role's other transactions waited for 30 s.

**Cause.** A flush's wait for the row was charged to its shape, which then rested. Its rows passed through, queued for the row with a commit each, and made every later flush wait.

**Fix.** A shape that locks rows pays for time only if it runs functions that have never been quick, and only in flushes whose keys mostly differ. See [after a lock](../after-a-lock.md).

**Test.** `TestNoShapeRestsForAHotRow`, and the case in `test/known/timed`.
