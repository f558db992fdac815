# Nodes vote on a successor

## The problem

A node knows its own commits from their replies, and others' from a check twice a second. When an asynchronous standby lacked the last of them, the node that had confirmed those refused it, and every other node took it.
Rows were then on both sides before the operator had been asked. `loss-node-takes-a-standby-that-lacks-another-nodes-last-row` shows that. A node did know better, so a rule for the operator was no answer.

## Options

| Option | Verdict |
|---|---|
| Check more often | The gap only shrinks |
| Tell the other nodes of each commit | A round trip for each flush, and nodes need not reach each other |
| Take the server, and stop when another node objects | Rows are on both sides by then |
| Always wait a fixed time for objections | Each failover pays it |
| An advisory lock as the vote | Any role could take it first |
| **Each node names a backend on the successor, and one that would take it waits for all that the last census showed** | Chosen. The server tells whose a name is. With all nodes alive it costs the slowest one's next dial |

Only the first was there before, and the others were weighed on paper.

A node votes as soon as the successor has answered it, since its roll call may wait for the silent primary for much longer. Older processes of an upgraded node vote too, since the newest does not know their replies.
A vote counts only where a node would refuse for its own commits: beside a silent host, and without `upstream-fenced`. An objection is remembered, so it outlasts the node that made it, until `USE`. A doubt that a silent standby's answer [would lift](confirmed-commits.md#leases-beside-a-synchronous-standby) is not.

## What it costs

If a node has died with the primary, is of 0.4.0, or cannot reach the successor, the others wait 2.5 s more. Each node has one further connection there until it has a primary again.

## What no node can know

The last half second of a node that says nothing, and of direct clients. To wait for such a node without end would stop each failover in which a machine with both has died.
A node that started within the last census is not waited for, though its objection counts if it is there in time.
