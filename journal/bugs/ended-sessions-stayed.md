# Ended sessions stayed in memory

The [soak](../soak.md) failed: an idle node held about 4 MB of sessions whose clients had left.

A docked socket has a closure that serves its session, and kept it after the stay. So whatever pointed to the socket kept the whole session, with its buffers and statements.
The dock's reused list of ready sockets did, past its length. A client's row leads to its socket too, and both a stopped timer and an idle backend's lists of rows can outlive that client.

A test with weak pointers docks 128 clients and lets them leave. After a minute of collections, 115 sessions were still alive.

| Option | Verdict |
|---|---|
| Clear every reused list to its capacity | Costs each flush up to 2,048 entries of several lists, and cannot reach the runtime's timers |
| **Drop the closure when the stay ends** | A stale pointer then keeps only a socket and a row. The dock's list is cleared too, since that is free |

The test now finds none alive. After the soak's first round the heap was 20.0 MB, where a shorter round had left 22.6.
