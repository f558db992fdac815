# PAUSE waited without limit, and worked out whom to let through

Cases: `hang-pause-waits-for-a-lock-held-on-another-paused-node`, `hang-pause-waits-for-a-lock-holder-behind-a-fence`,
`hang-pause-waits-for-a-prepared-transaction-of-another-paused-node`, `wrong-setval-on-a-replication-connection-passes-a-pause`.

**Cause.** A statement under way may wait for a client that the pause holds back. The node asked `pg_blocking_pids` every 10 ms, and excused
such clients. It could not excuse another node's. A replication connection's `SELECT` ran first and was held only if it had written, and no rollback undoes `setval`.

**Fix.** One gate, which nobody passes. After `pause-timeout` the server is told to end what is still open. `pg_terminate_backend` comes
first, since a closed link leaves the statement running until the server notices. If that call fails, as behind a fence, the statement is cancelled, the link is half closed, and the server's own close shows that the process has ended.
A full close there made `PAUSE` take 37 s, since nothing could show that.

**Blocks that hold no work.** A worker that ends each transaction with `COMMIT AND CHAIN` was never between transactions, so neither a pause nor a drain
reached it (`hang-chained-transactions-outlast-pause-and-drain`). A lock holder whose held `BEGIN` was cancelled lost its session, since its transaction could not be failed on a
backend that might not be used (`wrong-cancelled-begin-ends-a-lock-holder`). Now a backend may rest inside a block that is empty or has failed so, and the next message waits at the gate.

**Why 5 s.** Every other client stands still meanwhile, and is refused after 30 s. Several nodes, paused one after another, and a restart must fit in that.

**Cost.** On one node, a statement that waited for an idle client's advisory lock used to finish, and is now ended. A new subscription waits for `RESUME`,
since it sends `SELECT`s; an existing one reconnects and catches up. Running such reads in a read-only transaction was considered, and dropped as a second way through the gate.

**Kept.** A pause still keeps the last backend of a login that gave a password. Without that, [a mere pause ends clients](pause-closed-a-logins-last-backend.md) whose token has expired.
Pinned clients still tell the pool when a transaction begins and ends, since that is their gate.
