# LISTEN failed on an idle backend that had gone

Case: `wrong-listen-fails-on-an-idle-backend-that-has-gone`. Found by a model testing the cluster under faults.

**How it showed.** After a break in the network, `LISTEN` got 08006 from a node that was ready.

**Cause.** The shared listener tried one backend.

**Fix.** It takes another, as a session does.

**Cost.** None.

**Test.** The case, in test/known/fixed.
