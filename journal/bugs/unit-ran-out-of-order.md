# A unit's statements ran out of order

Cases: `loss-unit-draws-its-id-before-its-lock`, `wrong-later-update-of-a-unit-runs-first`. Found by a model testing wider merging.

**How it shows.** A batch locks a stream's row and then appends an event. The event had an ID from before the lock, so a reader that pages by ID skipped it for good. And of two conditional updates the later could run first, and miss a commit that the earlier saw.

**Cause.** A flush drew the IDs for a `COPY` in its first round trip, and sorted a unit's updates by key. Both were judged by what the unit's rows do to each other, and not by the transactions that they wait for.

**Considered.** Keeping the order only for updates, deletes and conflict clauses. But a plain insert waits too: for the delete of its key, or for a locked parent. The test shows the early ID for both.

**Fix.** Only units of plain inserts are gathered. A row that draws has a statement of its own if it has a conflict clause, or if the unit draws behind a statement that may wait. The sorting by key is gone.

**Cost.** Such units lose `COPY` and arrays. That includes a driver's batch of single inserts into a table with a serial ID and another key or a parent. Units that lock in opposite orders take turns more often.

**Test.** `TestUnitDrawsNoIDBeforeItHasItsLock`, and the second case.
