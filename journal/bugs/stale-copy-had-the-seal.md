# A stale copy had the seal

Case: `loss-restarted-node-takes-a-stale-copy-that-has-the-seal`. Found by a model testing the operator's tools.

**How it showed.** A backup was restored at the primary's earlier host. A restarted node took it, beside the working primary, and ten confirmed rows were gone.

**Cause.** The seal lifted every objection from the node's list, but each later copy has it too.

**Fix.** It no longer counts while the last noted primary answers as another server.

**Cost.** None.

**What remains,** by reading. While that primary is down, such a copy looks like the returned disk to a node that starts.

**Test.** The case, in test/known/fixed.
