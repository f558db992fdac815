# An older process wrote to the old primary

Case: `loss-older-process-returns-to-the-old-primary`. Found by a model testing the operator's tools.

**How it showed.** `UPGRADE` brought a standby into the list. After a failover the older process waited for the old primary, and confirmed rows there.

**Cause.** An upgrade did not reload the older processes, and each judged primaries alone.

**Fix.** Each upgrade reloads them, and they use only the server that the newest has chosen. See [one-leader](../one-leader.md).

**Cost.** A stopped process keeps the node from taking a new or restarted primary.

**Test.** `TestEveryProcessWritesWhereNewClientsDo` in test/operation.
