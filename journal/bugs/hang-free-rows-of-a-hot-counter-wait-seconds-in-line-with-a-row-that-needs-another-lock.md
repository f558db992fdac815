# Free rows waited in line behind another's parent

Case: hang-free-rows-of-a-hot-counter-wait-seconds-in-line-with-a-row-that-needs-another-lock

**Found by** a model testing hot and blocked rows. [The wait in line](error-updates-of-a-hot-row-starve-behind-a-queue-of-transactions.md) had made it worse.

**How it showed.** Inserts counted on one post by a trigger. Some waited for their user's row, and the others stood still with them for 4 to 5 s.

**Cause.** The trigger's key was taken for the lock that they had met, so all lined up in one flush.

**Fix.** Only rows whose first lock is their key's line up: updates, deletes, and upserts without code, in units whose other rows cannot wait.

**Left.** Inserts with such a trigger are as before the line. They can starve: `hang-inserts-that-count-on-a-hot-row-starve-behind-transactions-that-lock-their-parents-too`. Nothing was tried for that.

**Test.** The case, which compares times and so is among the timed ones.
