# What no node can know about a primary

The manual gives the operator rules for failovers. A rule is an answer only where no node could know better. So for each, here are two histories in which every server that the node can reach
answers every query alike, and which need opposite choices. A node that refuses both would stop at each ordinary failover or restart.

| The rule | The history that it forbids | Its twin | What a node does know, and now uses |
|---|---|---|---|
| Promote no listed standby as a test | It is promoted in a pause, just before the primary stops, or while commits need it. The primary then stops | The same commands, meant as a failover. Only the intent differs | If the primary has confirmed one row that the test's server lacks, that is refused. Before, the last half second went unseen |
| Let no restored primary write past its standbys | It has given out the lost IDs again, and its log is longer. No node has met it | The true primary, whose standbys are behind and have lost their link | While both have the transaction among their latest 1,024, a standby's commit that the primary lacks bars it, however long its log |
| Keep an old primary listed until it has a successor; set `upstream-fenced` only if it is true | The old primary is back, and its successor is unlisted or silent | The true primary after a restart, beside a dead standby. A promotion leaves no trace on the old primary | A node that has seen the successor remembers it, and without the setting silence counts against a server |
| Fence before promoting | The standby is promoted between the node's last look at it and a commit | No promotion. The primary commits alike in both, and to look again behind each commit fails whenever the standby is out of reach. That is what a synchronous standby does, in the server | The node knows those commits exactly. It refuses the successor that lacks them, so the loss is not silent, unless `upstream-fenced` is set |
| Leave the proxy's role `pg_control_system()` | Another cluster, with the same roles and more transactions, is at the address | The node's own, after a crash and others' work | One that lacks the commits which the node has seen needs a pause or `USE` |

**One node's word.** A node that has missed a lost commit may take the successor. The node that knows of it does not follow that witness, so the loss is not silent.
A second advisory lock says that the operator has named the server, so one `USE` still does for all. Since [ballots](ballots.md), the first waits for that node's word too.

**A client past a lost commit.** The unlogged table is fixed. A copy that matches the seal by chance, one in 8,192, must now also have the latest commits of the node's flushes.
The copy that was cut between two swapped commits is as [evidence-for-staying](evidence-for-staying.md#what-is-left) left it. A node could close both by ending all clients at each restart, as direct ones are ended. That was not done, and neither was reproduced.
