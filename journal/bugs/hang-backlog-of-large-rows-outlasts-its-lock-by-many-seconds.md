# A backlog of large rows outlasted its lock

Case: hang-backlog-of-large-rows-outlasts-its-lock-by-many-seconds

Found by a model testing at the limits.

**How it showed.** 15,000 rows of 34 KB waited for a locked table. They hardly moved for many seconds after the lock had gone, and another table's rows waited for seconds.

**Cause.** While a table counted as stuck, each ask and each release walked all waiters under the budget's lock. Holders need that lock to give room back, so they counted as stuck again.

**Fix.** Waiters stand in a *lane* for each login and table, and only a lane's first is looked at. The bypass keeps running sums. A step tries its own lane, and at most 16 others in vain, in turn.
A stuck lane is set aside until the next check, which tries each lane once, a second apart. Leaving a queue from its middle no longer searches it.

That alone left the bystander waiting 1.4 s, since it stood behind its login's whole backlog once the table was no longer stuck. A login's tables now take turns, which makes that 0.1 s.

**Not built.** Parking each lane on the limit that it failed: lanes can bounce between two limits at each release. Taking the four limits in turn, as semaphores: a waiter would reserve its table's part from other logins.

**Cost.** With over 16 lanes that all wait for room in the bypass, one that could go may wait for the next check.

**Tests.** `TestStepsCostNoMoreBehindABacklog`, `TestBypassKeepsMovingAmongManyStuckLogins` and `TestBacklogOfOneTableKeepsAnotherWaitingForTwoTurnsAtMost`. The case judges by time, so it is in `timed/`.

## The same mistake elsewhere

Profiles had 15,000 clients wait behind a lock or a pause, with reads, transactions, inserts, updates, or a form each. With one role the pool, the gate and the convoys' lanes showed nothing that grows with the backlog.
With 300 roles the ledger took 5.2 s of a profile of 6 s, under the pool's lock: for each of a hundred queues, each dispatch asked every idle backend whether it guards. It now asks only where that decides, and takes 1.0 s.
Two walks were found by reading, and ended: each login's `Divert` went through requests that cannot be diverted, and a request whose dial had failed passed its whole queue from the back.
`TestQueuesThatMustWaitAskNothingOfIdleBackends` and `TestLineKeepsItsOrderAndCountsThoseToDivert` cover these. A queue that empties still goes through the list of queues, which did not show.
