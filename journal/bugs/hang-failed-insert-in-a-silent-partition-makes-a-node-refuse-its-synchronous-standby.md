# Failed insert in a silent partition makes a node refuse its synchronous standby

Case: hang-failed-insert-in-a-silent-partition-makes-a-node-refuse-its-synchronous-standby

Found by a model testing the operator's tools.

**How it showed.** A node refuses its promoted synchronous standby for good, and says that it "lacks commits", although it has every one that was confirmed.

**Cause.** A risen `xmax`, which a rollback gives too, was taken to show that the log up to the check before had been acknowledged.

**Fix.** Only commits count, and beside a synchronous standby only those that cannot have skipped the wait for it. See [confirmed-commits](../confirmed-commits.md).

**Test.** The case, and `TestSuccessorIsTakenIfAndOnlyIfItHasTheCommits`.
