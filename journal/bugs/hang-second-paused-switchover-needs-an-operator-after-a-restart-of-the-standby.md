# Second paused switchover needs an operator after a restart of the standby

Case: hang-second-paused-switchover-needs-an-operator-after-a-restart-of-the-standby

Found by a model testing the operator's tools.

**How it showed.** A switchover in PAUSE ALL NODES leaves all nodes down, and RESUME ALL NODES fails, although the node has watched the promotion and nothing is lost.

**Cause.** The choice of a primary wanted to have seen this run of the standby keep pace. It ignored the evidence on which clients stay: the slot, and a log that ends where the paused primary's did.

**Fix.** `history.descends` gives the choice that same evidence.

**Test.** The case.
