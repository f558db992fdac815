# A node took an asynchronous standby that lacked a confirmed transaction

Case: `loss-node-takes-an-asynchronous-standby-that-lacks-a-transaction-confirmed-beside-a-synchronous-one`. Found by a model testing failovers.

**How it showed.** The primary and its synchronous standby died together, and the node did not ask for the operator.

**Cause.** Replies that had passed through were dropped whenever commits waited for some standby.

**Fix.** They [count](../confirmed-commits.md#leases-beside-a-synchronous-standby) unless those that may have been waited for answer.

**Test.** The case, and `TestSuccessorIsTakenIfAndOnlyIfItHasTheCommits`.
