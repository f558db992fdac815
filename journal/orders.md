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
Once it has read an order to pause, its clients need no backend, so it keeps that one and names it.

## A node that can get no backend

As when pinned clients fill their role's limit, it neither hears nor shows. For that case alone the lease is used: with no backend of its own and no named stand-in, a process begins transactions only for 400 ms after each reading.
The command waits 500 ms anyway, so no switchover is slower. The price is that such a node serves nobody, pinned clients included, until it can read again.

Its open transactions are left to the node that gives the order. That used to suspect all sessions at the order, if any process had left in the last minute. So it failed behind a dump that began later, and missed a transaction after the minute.
Now each node draws its suspects a second after it has missed another, and keeps them until each has been seen outside a transaction. The processes of one node share the start of their instance, so an upgrade is no departure.

**What stays:** `wrong-open-transaction-of-a-refused-node-commits-in-a-pause-of-all`. A node that has one backend in all reads between transactions, and so goes on. One that is open at the order shows nowhere.

| Option | Why not |
|---|---|
| Count only a named stand-in | It would be exact. But a node whose password is stale, or that has one place on a full server, would then serve nobody |
| End a transaction when the lease ends | Each that takes over 400 ms would fail, and a closed link stops no statement at once |
| Suspect all sessions at each order | Any dump would fail it |

These were weighed on paper.

## A successor that lacks the order

Waiting for the synchronous standby would make the command fail just when that is being restarted, which is a usual reason to pause. So the running nodes carry the order: each writes it again if a primary of the same cluster has an older one.
They do not carry it to another cluster, whose nodes may be somebody else's. If no node outlives the failover, or a new one finds the successor first, the order is lost or late, as any commit is that the standby lacked.

## A stalled primary

A closed link ends a backend only if the server runs. The node cannot tell a stall from lost packets, so `PAUSE` now fails in both once it has nothing else to wait for. A refused connection still shows that the server has stopped.
