# Drivers that describe first shared no commit in a test

Found by CI: `TestInserts` and two more gave up waiting for PDO, Laravel and the like to share a commit.

**Cause.** The tests gathered rows by locking their table. A description now [waits for that lock](loss-insert-during-a-migration-to-timestamptz-is-stored-hours-off.md), as a Parse does directly, so such a driver's row never reached the queue while the flush waited.

**Fix.** The tests lock the table's sequence instead, which stops a flush and no Parse. What they demand is unchanged.
