# A node took a standby that lacked another node's last row

Case: `loss-node-takes-a-standby-that-lacks-another-nodes-last-row`. Found by a model reading the rules for failovers.

**How it showed.** One node asked for the operator, and the other wrote to the promoted standby.

**Cause.** Only the node that has confirmed a commit knows of it before the next check.

**Fix.** The nodes [vote](../ballots.md) on the successor.

**Test.** The case, and `TestSuccessorIsTakenIfAndOnlyIfItHasTheCommits`.
