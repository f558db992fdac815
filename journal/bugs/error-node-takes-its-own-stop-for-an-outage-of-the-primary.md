# A node took its own stop for an outage

Case: `error-node-takes-its-own-stop-for-an-outage-of-the-primary`. Found by a model testing at the limits.

**How it showed.** After a stop of 12 s, `/readyz` failed for a moment, and a login could get 57P03.

**Cause.** A check's deadline passed while the node did not run.

**Fix.** A check that notices its deadline over a second late is repeated on a new backend. A stop during the node's own login still counts as an outage, until the next dial.

**Test.** The case.
