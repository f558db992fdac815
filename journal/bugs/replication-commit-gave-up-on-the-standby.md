# A commit on a replication connection gave up on the standby

Case: `wrong-replication-commit-gets-08007-while-standby-is-away`. Found by a model that tested or wrote [the same fix for sessions](commit-that-goes-on.md).

**How it showed.** A query committed and went on. With the synchronous standby away for twice `connect-timeout`, it got 08007.

**Cause.** Its barrier ran as a look-up, whose time is bounded.

**Fix.** As for a session, it then runs again on a backend of the clients' share, until the client leaves.

**Cost.** That backend, for as long as the standby is away. If none comes free within `backend-wait`, the client still gets 08007, as a session does.

**Test.** `TestCommitAmidAReplicationQueryWaitsAsLongAsItsClient` in test/operation, which failed without the fix.
