# Acting in an outage

**Problem.** When the primary was gone, an operator could not log in to the console unless they had done so in the last 15 minutes. A switchover took a `PAUSE` on each node, and a pod that started meanwhile was not paused.
With the manual's example for Patroni, `pgcarpool_ready` stayed 1 while all writes were down, since a standby answered. And a node used its standby however far behind that was.

## One order for all nodes

| Option | Outcome |
|---|---|
| The console logs in to each peer's | Rejected on paper. It needs the peers' certificates and an operator's password, and reaches no node that starts later |
| Paused nodes hold an advisory lock, which a new one sees | Rejected on paper. A restart ends the lock, and that is what a pause is for. A new node could log in before the others had taken it again |
| A table | The node creates nothing in its users' databases |
| **A setting of the proxy's own role in `template0`** | Chosen. Any role may write it, no login reads it, and it is logged, so a restart and a failover keep it |

An order has a time, and a process obeys only a later one than it knows, so a successor that lacks it resumes nobody. A `RESUME` that a process finds at its start is history: otherwise an upgrade would end a node's own pause.
Each process takes an advisory lock once it has obeyed, and the console waits until every process in the census has one. A node that is stopped stays in the census, so the command fails and names it.

At first the console then [waited for orphans](orphans.md) too, in case a node had just been killed. That cost each order 1.5 s, and any long direct statement failed it. It now does so only if the census has lost a peer within a minute.

Real Patroni found two faults. It reports a switchover before the promotion has ended, so an order now waits 5 s for a primary. And the dial that found a new primary cancelled its own reading of the order, which closed its backend.

What it does not do: **it needs a primary.** Advisory locks on the standbys could carry an order through an outage, but nobody could tell who had heard it. With no primary, each console takes `PAUSE`.
A node that has read the order just before it was written, and then stalls for half a second before it first shows itself, was not waited for. It now [shows itself first](bugs/wrong-node-that-stalls-at-its-start-commits-in-a-pause-of-all.md).

## The console's login

| Who judges | For whom | Why not more |
|---|---|---|
| A standby that has replayed all that the node has seen | Any of `admin-users` | One that is behind would take a withdrawn password |
| Any standby that accepts the node's own login | The user in `upstream` | It has just shown that it knows that role's present password |
| The password that the node's settings give now | The same, if no server answers | The one in use may have been replaced long ago, since open backends outlive it. So the file is read again |

The peer's user ID on a Unix socket, as in PgBouncer, would have needed no password, but most nodes have no such socket.

## Lag

The age of a standby's last commit is no measure, since it grows on an idle primary. What it has received and not replayed misses a stream that has stopped.
So the node reads the primary's position every 2 s, and the lag is the age of the oldest reading that the standby has not passed.

My first draft let that grow while no primary answered. Then `max-lag` would have ended all reads in each outage, over a last record that no standby can ever get. It now stands still.
A limit disconnects clients, so it is off by default, and a standby must be within half of it to be taken. Nodes never move just to even out the load, for the same reason.
