# A write behind a migration panicked after a blocked unit

Case: crash-write-behind-a-migration-panics-after-a-blocked-unit

**Found by** a model testing merged writes under migrations. 0.4.0 has it too.

**How it showed.** A blocked unit was tried again, and no longer merged. Its client's next write met a locked table, and its connection was reset.

**Cause.** Two things outlived their attempt. The row still pointed to its unit, which had gone to other clients. And its outcome was still `Blocked`, so a blocked study was taken for a blocked flush.

By reading, the pointer could also reach into a flush: the client's later rows would take their time from another client's unit, and mark that unit after a rollback. No values cross that way. We have not shown it.

**Fix.** Each attempt begins by leaving the unit and clearing the outcome.

**Test.** The case. `TestEverythingAtOnce` meets the stale outcome too.
