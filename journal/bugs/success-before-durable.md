# A success left before its commit was durable

**Found by** models testing 91fca2a and its merged statements. Cases: `loss-crash-after-passed-through-commit`,
`loss-reload-before-commit-drops-durability`, `loss-repeat-after-08007-succeeds-without-standby`.

**How it showed.** With `synchronous_commit=off`, a crash lost an acknowledged explicit transaction. A reload just before a flush's Sync
made its commit lazy. An insert that `DO NOTHING` skipped was acknowledged while the rival row was not on the standby.

**Cause.** Only lone inserts raised the level, only from `off`, and only if it was low at that moment. A transaction that writes nothing
waits for nothing.

**Fix.** One rule for all paths, in [durable-commits.md](../durable-commits.md), which also has the costs and the options that were dropped.

**Tests.** `TestNoSuccessLeavesBeforeItsCommitIsDurable` and `TestReloadJustBeforeACommitLeavesItDurable` in `test/sessions`.
