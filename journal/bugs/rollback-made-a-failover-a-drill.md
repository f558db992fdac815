# A rollback made a failover look like a drill

Case: `hang-one-failed-insert-makes-a-node-refuse-its-synchronous-standby`. Found by a model testing the operator's tools.

**How it showed.** The only synchronous standby was promoted. Seconds later an insert failed on the old primary, which was then fenced. The node refused the standby for good.

**Cause.** [Any transaction that ended](failed-dial-led-to-a-drill.md) after a promotion spoke for a drill.

**Fix.** One does not while too few synchronous standbys are connected, since no commit is confirmed then.

**Cost.** Rows that a direct client commits with `local` in that time no longer speak for the primary. A failover may lose those anyway.

**Test.** The case, in test/known/fixed.
