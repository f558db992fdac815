# A paused node dropped rows that a fenced primary had taken from others

Case: loss-paused-node-drops-rows-that-a-fenced-primary-took-from-others

Found by a model reading the known issues.

**How it showed.** A paused node took a promoted standby that lacked a row, while the read-only old primary answered and had it.

**Cause.** Commits that a node sees in its pause do not count, since they may be autovacuum's. Nothing else compared the two servers.

**Fix.** A read-only server with a commit that the candidate lacks bars it, as a standby does. That ends when the operator stops it, or sends `USE`.

**Test.** The case.
