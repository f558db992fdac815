# Several clusters and standbys behind one address

PgBouncer's `[databases]` sends each name to its own server. A node knew one cluster, and refused every standby, so a site
with two clusters or a read replica needed a second pooler. The options were weighed on paper, and only the chosen ones were built.

## Where upstreams part

| Option | Verdict |
|---|---|
| One pool, with the upstream in each key | Every cache of roles, plans and proofs would need that key too, and one that lacked it would answer for the wrong cluster |
| A process for each upstream, behind a router | The name arrives inside TLS, so the router would relay every byte |
| **A whole stack for each, behind one listener** | Chosen. Pool, merge engine and sessions did not change. The gate picks the stack from the startup packet, before it asks for a password |

Room for large messages is divided, not shared: two roles of a stalled cluster could otherwise hold all of it. Cancel keys stay
the node's, since a cancel request names no database.

A section inherits limits and timeouts, but nothing that names a role, a function or a secret. `plain-functions` vouches for
code, and a function of the same name elsewhere is other code.

`/readyz` succeeds while any upstream is ready. Demanding all would let one cluster's failure take every node out of the balancer. The
cost is that a node cut off from only one cluster stays in; a balancer that serves one cluster can ask `/readyz/NAME`.

The console's login is checked by a cluster, so with the default one down nobody could have paused another. Each further upstream
therefore has a console of its own. It steers only that upstream, since its roles are nobody in the others.

## Standbys

| Option | Verdict |
|---|---|
| Spread one pool's backends over all standbys | A client's next statement could land on one that is further behind. A proof is also of one server's catalog |
| Fall back on the primary | It moves the load that the replicas were there to take, at the worst moment |
| **One standby at a time for each node** | Chosen. The search for a primary serves unchanged, with its test turned round |

At a change of standby all clients are disconnected. The node knows the replay position only from its last health check, so it cannot prove
that the next server has all that a client has read.

Four queries of the node's own fail or mislead in recovery. The timeline's and the log position's functions raise an error, which the
node took for a managed service that withholds them. The end of the last recovery moves all the time, so each login looked like a crash.
And a standby often has its primary's `synchronous_standby_names`. Three of these now ask `pg_is_in_recovery()` themselves, not the
node's setting, so a commit on a server that has just been promoted is never taken for a standby's read.
