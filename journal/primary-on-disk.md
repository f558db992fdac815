# What a node knows of the primary when it starts

The [roll call](roll-call.md) has replaced this design.

**Problem.** A node starts, one listed host takes writes, and another does not answer. The first may be the primary beside a dead standby, or an old primary beside its stopped successor.
A promotion leaves no trace on the old server, so no query tells the two apart.

| Option | Outcome |
|---|---|
| Wait until every host has answered or is off the list | Rejected on paper. It is the only rule that is safe with an empty disk. But a dead standby and any restart of a node would then stop all writes until an operator came |
| Wait, unless the server was promoted since its start | Rejected on paper. The dead standby still stops the node, and so does a dead old primary after the next restart of the new one |
| Ask the other nodes | Rejected on paper. Nodes find each other through the primary, so this one would meet only those that had erred too |
| **Note each primary on disk** | Chosen. A restart then loses nothing that the node knew of its own moves |

The file is named after the cluster, so nodes may share a folder, and one that is left over harms no other cluster. It only ever speaks against a server that the node has left, an older timeline, or a rival of the noted primary.
So a node that has missed a failover starts as before. A folder that cannot be written costs a warning, since the released unit and image have none.

**What remains.** A node with an empty disk, or one that was down throughout the failover, takes an old primary that alone answers, as libpq does: `loss-new-node-takes-an-old-primary-that-alone-answers`.

## What its first form missed

A model testing restarts found these. Each case is in test/known/fixed.

| Case | Cause | Fix |
|---|---|---|
| `loss-hosts-that-came-by-reload-are-not-noted-for-a-restart` | A node with one host noted nothing | It does, but waits for no disk |
| `loss-node-that-moved-by-a-restart-returns-to-the-old-cluster` | Only clusters that the process had met learnt of the move | So does each list that names one of its hosts |
| `loss-restarted-node-returns-to-an-old-primary-that-has-got-ahead` | The list counted only for the first search | It fills the node's memory of the hosts that it has left |
| `loss-node-undoes-a-failback-when-the-abandoned-primary-returns` | The abandoned server counted as a successor that the node had missed | One that it has left does not |
| `tool-failback-by-pause-is-shut-out-if-the-later-primary-refuses-logins` | Another host's refusal hid the need for a pause | That need goes first |
| `hang-drills-own-node-makes-a-restarted-node-refuse-its-primary` | A drill's node wrote to the shared list | One that starts with a lone host which is new to the list leaves it alone |

## Its second form

That last fix [lost rows](bugs/failover-with-one-host-was-not-noted.md), since a drill's node and one that follows a failover start alike. Only what happens afterwards differs: after a drill, a node still works on the primary.
So each node now notes each primary, in its own cluster's list alone, with a number that orders all lists. A node whose primary still answers notes that. This outweighs another node's start elsewhere, or its move to an unlisted host (`hang-restarted-node-refuses-its-primary-after-another-node-moved-to-a-fork`).
It leaves the order alone, since putting its own entry last led restarted nodes back to an old primary (`loss-rolling-restart-leads-a-node-back-to-the-older-timeline`).
That replaces the exception for lone hosts and the writing to other clusters' lists.

A start that prefers a server to a listed earlier one counts as a move (`loss-restarted-node-takes-an-old-primary-that-another-node-had-outlived`). So a drill's node must not list the primary.

**Later:** `loss-node-that-went-back-by-unlisting-returns-to-the-server-that-it-left`, which a model testing this form found. A start on the old primary alone may be a failback, or a node whose `upstream` is out of date.
At first any later entry outranked a higher timeline, which by reading mends this case. That rule was part of the rolling restart's loss, and would let one stale node lead all others back. So the node [refuses both](bugs/node-returned-to-a-server-that-it-had-unlisted.md) until the operator chooses.

Keying the list by the node's `listen` address was rejected on paper: pods share that, and a replacement may have another.
A drill's node that runs while all others are down still costs a `PAUSE`, if its host then does not answer. Nothing tells that from a failover.

## Failing closed, built and not kept

[wait-for-all-hosts.patch](wait-for-all-hosts.patch) takes no first or restarted primary while a listed host does not say what it is, unless the node is paused.
In each of the three open cases the node then refused the old primary, on 18. But 12 of 40 fixed cases with standbys or several hosts failed, since it refused true primaries too.
A dead standby would stop each new node, and a pair with a shared disk, whose second host is always down, would stop at each restart. The manual of 0.3.0 says that a dead host only costs time.

No rule can do both. `loss-new-node-takes-an-old-primary-that-alone-answers` shows the node the same server and the same closed port whether or not the standby was promoted before it stopped.
Nor does a late answer decide: "primary stopped, standby promoted, primary started" is a failover, or a drill during a restart, by the operator's intention alone. And by then rows are confirmed.

What was kept is the part with evidence: [a wait for a host that says that it is recovering](bugs/old-primary-came-up-first.md).
So was [a look at each host that answers late](bugs/missed-promotion-was-never-noticed.md), which ends the loss once the true primary is back.

**No narrow rule is possible for the rest.** Take a primary with an asynchronous standby and no slot. It is stopped, the standby is stopped, the primary is started, and a node with an empty disk starts.
The manual of 0.3.0 has that node serve. Now promote the standby just before it stops: that sends nothing to the stopped primary or to the node, so the node reads the same bytes and must do the same.
Exceptions to the patch, as for a server that has a synchronous standby or serves other nodes, only choose which of those two runs goes wrong.
A witness outside both servers would tell, such as a failover manager's store, or the state folder on a volume that outlives the node. The second works today.
