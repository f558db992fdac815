# A node wrote to a primary in smart shutdown beside its successor

Case: `loss-node-writes-to-a-primary-in-smart-shutdown-beside-its-successor`. From a lead of a model testing failovers.

**How it showed.** `/readyz` named the shutdown and the promoted standby, and clients' rows were still confirmed on the old primary.

**Cause.** A server that takes no logins keeps its open backends at work. Nor did the node notice, unless it needed a new one.

**Fix.** That refusal is a fence if a successor answers. A node that sees a successor tries a new login at its primary.

**Cost.** One login every 30 s beside a drill.

**What remains.** The node may take that long to see the successor. A direct client writes on in a smart shutdown too.

**Test.** The case, in test/known/fixed.
