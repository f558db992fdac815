# A barrier met its client's lock timeout

Foreseen from the code by a model that ran `vacuumdb --full` under merged inserts.

**How it showed.** A client with a `lock_timeout` got 08007 for a commit that needed a [barrier](../durable-commits.md), while a catalog was locked.

**Cause.** The barrier lifted only `statement_timeout`. **Fix.** It lifts both. **Cost.** It waits for the catalog.

**Test.** `TestBarrierOutwaitsItsClientsLockTimeout` in test/sessions, which failed without the fix.
