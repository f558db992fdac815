# Free rows waited behind many rows that a job had locked

Case: hang-free-rows-wait-seconds-behind-many-rows-that-a-job-has-locked

**Found by** a model testing hot and blocked rows. 0.4.0 has it too.

**How it showed.** Behind 400 blocked rows whose trigger updates a counter, a free row waited for 5 to 7 s. Behind 4,000 it waited for 30 s, and hundreds of the crowd got 53000.

**Cause.** Such a table has one flight at a time. A rollback shows one blocked row, and each took 25 ms or more, since the lock could be another node's flush.

**Fix.** A hurried flush reads [who holds the row](wrong-crowd-behind-many-locked-rows-outlives-its-lock-timeout.md). Once two rows have met the same transaction, the flight waits 2 ms. That counts only if it meets such a known transaction again, and otherwise the row gets a full wait.
So no row is taken for blocked by another flush, which a short wait after any run of failures would have risked. After 32 such rows (with four, a steady trickle of blocked rows made free ones late), the rest of the flight goes to the retries, and later rows pass.
Free rows then took 0.5 s at most behind 400, and 2.1 s behind 4,000, in single runs on a crowded machine.

**Left.** A free row that came in one batch with the crowd waits until the rows ahead of it are found. Where the holder cannot be read, all is as before.

**Test.** `TestFreeRowPassesACrowdAtAHotTable`, under a fake clock. The case compares times, so it is among the timed ones.
