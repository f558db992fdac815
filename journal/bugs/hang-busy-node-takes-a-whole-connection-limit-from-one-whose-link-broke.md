# A busy node took a whole connection limit

Case: `hang-busy-node-takes-a-whole-connection-limit-from-one-whose-link-broke`. Found by a model checking a record of clients under faults.

**How it showed.** The other node's insert waited for 30 s and was refused, for as long as the load lasted.

**Cause.** A node gave up only backends that had been idle for 3 s, and did not know that another wanted one.

**Fix.** A node that is refused its equal part of a limit adds a letter for that role or database to its name in the census. Those that have found the limit full then keep to their parts.
To give a place up every few seconds unasked was rejected on paper: it would hold up a lone busy node's dials for good. Nodes of 0.4.0 ignore the letter, and yield nothing.

**Test.** The case, which is timed, `TestModelBusyNodeLeavesAnotherItsPartOfALimit` and `TestPeersReadWhatANodeLacks`.
