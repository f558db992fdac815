# The rows of a batch had one time

Cases: `wrong-paging-by-created-at-misses-rows`, `loss-key-made-of-now-drops-other-clients-rows`, `loss-optimistic-lock-lets-stale-update-through`,
`loss-upsert-with-time-condition-in-set`. Found by a model in an earlier test of 0.1.0, and the last by one testing merged statements.

**How it showed.** Paging by `created_at > last` missed rows. Keys made of `now()` collided, so `DO NOTHING` dropped other clients' rows. Two upserts
returned one `updated_at`, so a stale client's guarded update went through. A `CASE` in `SET` took a later upsert for a repeat.

**Cause.** `now()` is the transaction's start. The planner tried to list the places where that could matter, and missed these.

**Fix.** Each row's `now()` is the start plus a microsecond for each row before it, in all of its columns, in `SET` and in `RETURNING`. Upserts of one
key that store a rounded time do not share a commit. One that returns `xmin` [passes through](transaction-id-showed.md).

**Cost.** An insert passes through if its clock cannot be replaced, as in a check or a policy, or if an upsert's key depends on the time.

**Test.** `TestEachRowHasATimeOfItsOwn`, `TestPagingByTimeMissesNoRow`, `TestKeysMadeOfTheTimeDoNotCollide`, `TestEachUpsertOfAKeyReturnsANewVersion`,
`TestCoarseVersionsOfAKeyShareNoCommit` and `TestUpsertsOfAKeySeeEachOthersTimesAsOlder` in test/merging.

**Left.** Rows of two batches can have the same time by chance, as two transactions can.
