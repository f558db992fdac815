# A rollback made the proxy forget a procedure's commit

**Found by:** a model testing the fix for [skipped rows](transaction-id-taken-for-a-wait.md), which had caused it.

**How it showed:** with `synchronous_commit=off`, a pipeline called a procedure that has `DO NOTHING` and commits, and then rolled back a later transaction. A crash lost 10 to 20 of 20 acknowledged rows.

**Cause:** one value said both how strong a barrier is needed and that a statement may have committed by itself. `DO NOTHING` raised the first, which erased the second, so the rollback ended all doubt.

**Fix:** the second is a flag of its own.

**Test:** the call of `skip_and_commit` in `TestNoSuccessLeavesBeforeItsCommitIsDurable`.
