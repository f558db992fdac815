# A client outlived a cold copy that had got ahead

Case: `wrong-client-outlives-a-cold-copy-that-has-got-ahead`. Found by a model testing restores.

**How it showed.** A copy of the stopped server was worked on elsewhere, and then took the primary's address. A client whose row was gone stayed connected.

**Cause.** It had the timeline, more transactions and [no recovery](client-outlived-a-restore-that-got-ahead.md), so it passed for a restart.

**Fix.** A clean restart keeps the statistics. Each check reads how many sessions and commits the node's database has had, which include reads and the checks themselves. A server that comes back with fewer of either ends all clients.

**Rejected on paper.** A counter that only nodes raise, such as the scans of an unused catalog. A lock on that would hold up the check.

**Cost.** One more query in each check.

**What remains,** by reading. A copy that is ahead in both counters too, or whose statistics were reset or lost in a crash.

**Test.** The case, in test/known/fixed.
