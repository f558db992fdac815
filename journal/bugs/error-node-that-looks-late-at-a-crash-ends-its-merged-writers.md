# A node that looked late at a crash ended its merged writers

Case: `error-node-that-looks-late-at-a-crash-ends-its-merged-writers`. Found by a model looking into a campaign that failed by chance.

**How it showed.** On a saturated machine, `TestShortCampaignWithDeletes` once had 72 merged writers get 57P01, 0.75 s after a crash beside a synchronous standby. That run kept no log of its nodes.
So the cause below is inferred for it, and shown only by the case, which stops the node. 229 crashes under pgbench did not show it.

**Cause.** A standby vouches for a recovered primary by how much of the old run's log it had. The node reads that while the primary is down. If its first answer came after the standby had followed the new run, that reading was past the end of recovery, and nothing was vouched for.
By reading, the same holds if the crash has torn a record of which the standby had the start.

**Fix.** If the slots and names show that every commit has waited for that very standby, it had the log up to the node's own last flush. So much is vouched for, once it has replayed past all that it can have had from the old run, or stands exactly where the new one does.

The case then still failed in 5 of 24 runs, for a second cause. A check that lost its backend midway was kept if no transaction had ended, and said that there were no senders. It is now dropped.

**Test.** The case.
