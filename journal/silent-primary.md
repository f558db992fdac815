# Leaving a silent primary

## The problem

When a primary's machine vanishes, nothing tells a node. It waited `connect-timeout` for its health check, and again for dials,
so clients stalled long after a standby had been promoted.

    carpoolbench faults --only "primary silent, standby promoted" --clients 1000 --rate 10000 --faults 2

Three nodes, 12 cores, two rounds each, every audit clean:

| | Longest stall after the promotion | Uncertain rows |
|---|---|---|
| Before | 15.3 s | 128 |
| Now | 1.1 s | 331 |
| Now, six rounds with 2,000 clients at 20,000 rows/s | 1.5 s | 1,767 |

Which rows are uncertain is settled by what was sent into the silence. The two builds also differ in how they batch, and the difference was not traced.

## The options

| Option | Verdict |
|---|---|
| A shorter `connect-timeout` | A busy primary would count as down, and refuse logins. Not tried |
| A standing connection to each standby | Costs each standby a connection for each node, always, to save under a second. Not tried |
| **Look for a successor once a health check is 200 ms late** | Chosen. It costs nothing while the primary answers, and changes nothing unless a successor is there |

## What keeps it safe

A higher timeline is not enough. Someone may have promoted a listed standby last week, for a test, and then a hiccup of one second would move
the node to stale data. So the quick move needs all of these; without them the old, slow rule applies:

1. The server is of the same cluster, on a higher timeline.
2. Its recovery ended at or after the last position that the node knows to be acknowledged.
3. The old primary neither admits nor refuses a new login within 500 ms.

With one address that passes between machines, the successor can only be found there. But a further login is the last thing that an overloaded primary
needs, so the node tries that address only while the kernel is resending the check's packets. Behind a TCP balancer it never is, and the slow rule applies.
