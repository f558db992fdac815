# Merged rows outlived their clients' timeouts

Cases: `wrong-crowd-outlives-its-lock-timeout`, `wrong-merged-row-ignores-its-statement-timeout`. Found by a model that read the manual's limits.

**How it shows.** Behind a table's lock, 105 of 150 rows outlasted a `lock_timeout` of a second and were stored. So was a row whose trigger ran for six times its `statement_timeout`.

**Cause.** Neither timeout ran while a row waited for a backend or was in a flush.

**Considered.** Counting `lock_timeout` behind any lock. That would bring back [errors for the children of a busy parent](children-of-a-busy-parent-timed-out.md). Passing a write through at once if its timeout is short; it would then time out in a pause.

**Fix.** A row gets 55P03 if each try has found its table locked, and the last came after its timeout. A row that runs a function goes from its queue to its session if its `statement_timeout` is below that of a flush.

**Cost.** Those rows did not merge, which [timed out free ones](short-timeout-failed-free-rows.md). Locks on a table that follow each other without a gap count as one, if the row gets no backend meanwhile.

**Left open.** Locked rows [came later](crowd-behind-locked-rows-outlived-lock-timeout.md). Time in a queue still counts towards no timeout.

**Test.** `TestLockTimeoutEndsAWaitForABackendAtALockedTable` and `TestStatementTimeoutEndsASlowTrigger`.
