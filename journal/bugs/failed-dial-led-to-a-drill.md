# One failed dial led to a standby that was promoted in a drill

Case: `loss-one-failed-dial-moves-a-node-to-a-drill`. Found by a model testing restarts.

**How it showed.** A login to the working primary broke, or that restarted, and the node moved to the copy. Confirmed rows vanished.

**Cause.** Any higher timeline won each search.

**Fix.** A broken login is tried once more. And a promotion is dated by the server's control file, which any role may read: if that was last written before the primary was last seen, the two ran side by side.
Such a server is refused if the primary has ended a transaction since. Otherwise the primary has `connect-timeout` to come back.

| Rejected on paper | Why |
|---|---|
| Refuse each successor that lacks a commit | No asynchronous failover under load would be followed |
| Log in to each standby every few seconds | A steady cost for each node and standby, and no more exact |

A model testing this found two switchovers that it refused: `hang-promotion-in-the-primarys-last-two-seconds-is-refused-for-good` and `hang-upgrade-in-a-paused-switchover-refuses-the-promoted-standby`.
So there is a margin of two seconds, and an upgrade hands the pause's start on. A transaction that rolls back still counts as one that ended.

**Cost.** Whoever promotes first, lets the old primary commit for seconds more, and only then stops it must take its host off the list or restart the nodes. That order loses confirmed rows anyway.

**What remains,** by reading. The date is only an upper bound, so a copy that is restarted or finishes a checkpoint between the primary's failure and the node's first look passes for a successor.
So does any copy for a node that starts, as the manual says.

**Test.** The case, in test/known/fixed, which has three faults.
