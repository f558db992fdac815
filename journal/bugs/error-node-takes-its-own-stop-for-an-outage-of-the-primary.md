# A node took its own stop for an outage

Case: `error-node-takes-its-own-stop-for-an-outage-of-the-primary`. Found by a model testing at the limits.

**How it showed.** After a stop of 12 s, `/readyz` failed for a moment, and a login could get 57P03.

**Cause.** A check's deadline passed while the node did not run.

**Fix.** A ticker shows that the process has been stopped. A check or a login of the node's own that fails across such a stop is repeated. The first fix looked only at how late a check's deadline was noticed, and missed a stop in a login.

**Test.** The case.
