# Orders that reach every node

`PAUSE ALL NODES` could succeed while a node went on committing, and a failover could lose it. [The first design](acting-in-an-outage.md#one-order-for-all-nodes) stands; this is what it lacked.

## A node without a backend of its own

Such a node goes on serving, as the manual promises for a changed password and a full server. It neither heard the order nor was seen.

| Option | Verdict |
|---|---|
| A lease: commit nothing unless the order was read in the last seconds, and have the command wait that out | It stops all clients of a node whose own password is stale, and adds those seconds to every switchover. Open transactions would have to be ended too, or they commit after the command has returned |
| Have every backend name its node | `application_name` is the client's, and an advisory lock would show in its session |
| List the nodes in the database | One that is killed stays listed, and fails every order |
| **Read the order on a backend of a client's login, and name that one until the node has paused** | Chosen. Any role may read the order. It costs one backend while the fault lasts |

What it costs: the order must heed that name from any role, so a role that sets out to can make the command fail with 55000, which names its process. It cannot make it succeed.
That is `error-any-role-makes-pause-all-nodes-fail-by-its-application-name`, which stays open: the nodes share no secret by which one could prove the name, and to ignore it would let a node commit in silence.
If the login has only that one backend, the node reads the order every 250 ms but stays unnamed, since holding it would stop its clients. The command then waits only its half second.
If the node can get no backend at all, as when pinned clients fill their role's limit, it neither hears nor shows: `wrong-pause-of-all-nodes-misses-a-refused-node-whose-clients-fill-their-limit` stays open. The lease above, for that case alone, is left to try.

## A successor that lacks the order

Waiting for the synchronous standby would make the command fail just when that is being restarted, which is a usual reason to pause. So the running nodes carry the order: each writes it again if a primary of the same cluster has an older one.
They do not carry it to another cluster, whose nodes may be somebody else's. If no node outlives the failover, or a new one finds the successor first, the order is lost or late, as any commit is that the standby lacked.

## A stalled primary

A closed link ends a backend only if the server runs. The node cannot tell a stall from lost packets, so `PAUSE` now fails in both once it has nothing else to wait for. A refused connection still shows that the server has stopped.
