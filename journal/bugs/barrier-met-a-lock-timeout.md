# A barrier met its client's lock timeout

Cases: `wrong-vacuum-full-makes-skipped-inserts-uncertain` and `wrong-locked-catalog-makes-a-skipped-insert-uncertain`. Found by a model that ran `vacuumdb --full` under merged inserts.

**How it showed.** A client with a `lock_timeout` got 08007 for a commit that needed a [barrier](../durable-commits.md), while a catalog was locked.
So did merged inserts that `DO NOTHING` had skipped, since a flush's backend has a `lock_timeout` of its own.

**Cause.** The barrier lifted only `statement_timeout`. **Fix.** It lifts both. **Cost.** It waits for the catalog.

**Test.** `TestBarrierOutwaitsItsClientsLockTimeout` in test/sessions, which failed without the fix.
