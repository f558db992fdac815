# A rollback waited for an absent standby

Case: `hang-rollback-waits-for-an-absent-standby`. Found by a model testing [the fix](rollback-forgot-a-procedures-commit.md) that caused it.

**How it showed.** While the synchronous standby was away, the `ROLLBACK` of a transaction with a `DO` block or DDL and a skipped insert hung.

**Cause.** The proxy took such a statement to have perhaps committed by itself, even inside a transaction block, where none can.

**Fix.** Only a statement that is sent alone, outside a block, counts.

**Cost.** None: fewer requests wait for a barrier.

**Test.** The rolled-back transactions in `TestNoSuccessLeavesBeforeItsCommitIsDurable`.
