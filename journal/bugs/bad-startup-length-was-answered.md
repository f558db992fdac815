# A bad length of a startup packet was answered

Case: `crash-node-postgres-process-ends-when-it-closes-a-connecting-client`. Found by a model testing real clients.

**How it showed.** node-postgres sent Terminate in place of a startup packet. The node's FATAL ended the application as an unhandled rejection.

**Cause.** A server only logs that fault.

**Fix.** So does the node.

**Cost.** None.

**Test.** The case, in test/known/fixed.
