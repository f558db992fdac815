# Open transaction lets a paused switchover drop the last rows

Case: loss-open-transaction-lets-a-paused-switchover-drop-the-last-rows

Found by a model testing the operator's tools.

**How it showed.** A planned switchover in a pause goes to a standby that lacks a row which was confirmed seconds before, because some direct client has a transaction open.

**Cause.** While any writer was open, the record of the primary's progress stayed one check short of the last commit.

**Fix.** The node keeps the commits themselves: its own from their replies, and others' from the health checks. See [confirmed-commits](../confirmed-commits.md).

**Test.** The case, and `TestSuccessorIsTakenIfAndOnlyIfItHasTheCommits`.
