# A lone blocked row paused long after its lock

**Found by** the model that mended [the recovery after a lock](../after-a-lock.md).

**How it showed.** Others' long waits had all backends for that. A row whose own lock went after 20 s was stored up to 8 s later.

**Cause.** The pause between tries grew to 8 s, which only a crowd of hundreds needs.

**Fix.** It grows to 0.5 s, or to 20 ms for each blocked row of its table, or to 4 ms for each of the node's, whichever is longest. The bound of 8 s stays.

**Cost.** Such a row may waste two IDs a second, and keeps its table's flushes hurried.

**Test.** `TestLoneRowIsStoredSoonAfterItsLockHasGone`, under a fake clock.
