# A slow but steady reader was cut off

Case: `wrong-steady-slow-reader-is-cut-off`. Found by a model in an earlier test of 0.1.0.

**How it showed.** A client that read a large result at 10 KB a second lost its connection after about 30 s.

**Cause.** One write had 30 s to finish, and the kernel wakes a writer only when much of its buffer is free. Meanwhile the server's `tcp_user_timeout`
took the unread backend for a dead node's.

**Fix.** `client-stall-timeout` is 15 minutes, and the node [reads a stalled backend ahead](../shared-budget.md#stalls) a little, twice in each of the
server's timeouts.

**Cost.** A client that reads nothing keeps its backend and its locks for those 15 minutes.

**Test.** `TestClientThatReadsTenKilobytesASecondGetsEveryRow` and `TestDumpIntoAStalledPipeFinishes` in test/access.

**Later.** The limit was still on each write, so a reader that was some thirty times slower met it. It now counts from the last change in the socket's unacknowledged bytes, which the node reads each second during a write.
The test is `TestStallCountsFromTheLastProgress`. On a Unix socket, whose buffer is small, and on a replication connection, the limit is still on each write.
