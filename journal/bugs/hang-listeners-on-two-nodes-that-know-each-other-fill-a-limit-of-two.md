# Listeners on two nodes filled a limit of two

Case: `hang-listeners-on-two-nodes-that-know-each-other-fill-a-limit-of-two`. Found by a model that read [an earlier fix](listener-needs-two-connections.md).

**How it showed.** The two shared listeners took both places, and every statement got 53300.

**Cause.** Only a limit of one made a client listen on its own backend.

**Fix.** So does a limit that is no more than the number of nodes, while the login's clients fit it. And a node that has its part of a limit gives a statement the idle backend of a login's trial, in place of a new one.

**Test.** The case.

**Still open:** `hang-listeners-on-two-nodes-fill-a-limit-of-two`, in which the first `LISTEN` comes before its node has counted the other. To pin under any limit of two would end that, but refuse three listeners who share such a limit on one node today.
