# A writer of an unlogged table stopped a synchronous failover

Case: `hang-direct-writer-of-an-unlogged-table-stops-a-synchronous-failover`. Found by a model testing the fixes for failovers.

**How it showed.** The node refused its synchronous standby for lacking commits.

**Cause.** Such commits wait for no standby. They were excused only if no standby had moved since the check before. And the WAL writer flushes whole pages, so the standby's log ended in the middle of a record, short of the position.

**Fix.** A commit that has waited lies within what some slot shows, so no more of the log is asked for. The start of a record counts as received, if it is short and no recovery target is set.

**Test.** The case, and `TestSuccessorIsTakenIfAndOnlyIfItHasTheCommits`. That took what a node may ask for from the node itself, and now works it out.
