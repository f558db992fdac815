# A node took an old primary while the true one recovered

Case: `loss-node-takes-an-old-primary-while-the-true-one-recovers`. Found by the model that tried to fix the cases of [a silent successor](scout-followed-a-drill.md).

**How it showed.** After a power failure, a row was confirmed on the old primary.

**Cause.** A host that said "starting up" counted as dead.

**Fix.** The node waits for such a host, unless it has found a promoted server or is paused.

**Cost.** A standby that is stuck before it takes logins costs each start four `connect-timeout`. A longer recovery of the true primary is still missed, and so is one whose messages are translated.

**Test.** The case, in test/known/fixed.
