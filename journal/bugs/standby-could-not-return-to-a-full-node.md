# A synchronous standby could not return through a full node

Case: `hang-synchronous-standby-cannot-return-through-a-full-node`. Found by a model testing the operator's tools.

**How it showed.** Commits that waited for the standby took all of `max-backends`, so its replication connection got 53300 for ever.

**Cause.** It waited for a backend to make way, and none could.

**Fix.** When that wait is over, it goes ahead. The server has places of its own for WAL senders.

**Cost.** Until those backends are free, the node has up to a quarter more connections than `max-backends`.

**Test.** `TestReplicationConnectionGetsInWhileEveryBackendIsStuck` in test/operation, which failed without the fix.
