# A second address of the primary ended all clients

Case: `wrong-second-address-of-the-primary-ends-all-clients`. Found by a model testing the cluster under faults.

**How it showed.** One of two balancers stopped, and the node logged lost commits.

**Cause.** It compared what it had seen with the running server's last checkpoint.

**Fix.** A server with the same start time has lost nothing.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
