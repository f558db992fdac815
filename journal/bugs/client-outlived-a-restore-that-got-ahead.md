# A client outlived a restore that had got ahead

Case: `wrong-client-outlives-a-restore-that-has-got-ahead`. Found by a model testing restores.

**How it showed.** The restored server was worked on elsewhere, and then took the primary's address. A client whose row was gone stayed connected.

**Cause.** It had the same timeline and more transactions, so it passed for a restart.

**Fix.** A recovery discards the server's statistics. If a server that has started cleanly has younger ones than the node's last check, it has had a recovery that the node did not see, and the clients are ended.

**Cost.** So are they after a crash and a restart with no check between. An operator's reset did that too at first (`wrong-reset-of-statistics-before-a-clean-restart-ends-all-clients`), so three kinds must now have the very same time.

**A copy of a stopped server** needs no recovery, and has [its own fix](client-outlived-a-cold-copy.md). A restored server that has also crashed since still passes, by reading.
A mark of the node's own after each check, such as a rolled-back transaction, would tell. It was not built: [the barrier](../durable-commits.md) and the checks rely on seeing that no transaction has ended.

**Test.** The case, in test/known/fixed.
