# A node refused its own primary at an earlier address

Case: `hang-restarted-node-refuses-its-primary-at-an-earlier-address`. Found by a model testing restarts.

**How it showed.** A server with two routes, or on a shared disk, came back at its first address. The node said that it had left it.

**Cause.** The seal, by which a node knows such a server, was only in memory. Its empty transactions also commit without waiting for the disk, so a crash undid them.

**Fix.** The seal is flushed to the server's disk, and noted in the node's list.

**Cost.** One commit on the server and one synced write on the node, after such a move.

**Test.** The case, in test/known/fixed.
