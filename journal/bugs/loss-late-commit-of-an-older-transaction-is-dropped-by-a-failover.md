# Late commit of an older transaction is dropped by a failover

Case: loss-late-commit-of-an-older-transaction-is-dropped-by-a-failover

Found by a model testing the fixes for failovers. Partly caused by a fix: 0.4.0 refused after the savepoints.

**How it showed.** The node took a standby that lacked a commit from three seconds before the crash.

**Cause.** A check kept only the commit with the highest ID, and sought it among 256 IDs.

**Fix.** A check reads on past rollbacks and keeps all commits. A candidate is asked about each, however old its ID.

**Test.** The case, `primary/history_test.go` and `primary/quorum_test.go`.
