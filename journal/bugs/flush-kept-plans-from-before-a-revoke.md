# A flush kept plans from before a REVOKE

Cases: `leak-merged-call-keeps-a-revoked-schema`, `leak-merged-look-up-keeps-a-revoked-policy`, `wrong-merged-trigger-keeps-a-renamed-enum-label`. Found by a model testing wider merging.

**How it shows.** After its role had left a group, a new client still read that group's schema and rows through merged calls and look-ups. A trigger went on storing an enum's renamed label.

**Cause.** The server drops no plan at those changes. Flush backends kept plans for all clients, and watched a list of what could outdate them.

**Considered.** Watching rights, policies and labels too; the list had missed four. Dropping plans that are older than a client's login; one that logged in early and calls late would be missed.

**Fix.** A backend drops its plans before a client's first row of a shape that runs code, after its `DISCARD`, and when they are a second old. The statement itself is parsed for each flush, as an unnamed one is directly. The drop has a transaction of its own, ahead of the tables' stamps, so it fails no flush.

**Cost.** Two more round trips for each drop, and a Parse for each flush with code. Plain inserts pay only a new stamp on a backend that also runs code.
That is much for a table of 1,500 partitions: beside clients that connect for each row of a table with a trigger, its inserts took 14 to 20 ms in place of 0.2. Without the drop, only a list of what plans hold would guard new clients.

That left [branches that a client had not yet taken](call-took-anothers-plan-of-a-branch.md).

**Test.** The cases, and `TestFlushKeepsNoPlanThatItsClientWouldMakeAnew`.
