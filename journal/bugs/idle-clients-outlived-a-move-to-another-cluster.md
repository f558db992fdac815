# Idle clients stayed connected after a move to another cluster

Case: `wrong-ping-succeeds-after-move-to-another-cluster`. Found by a model testing the operator's tools.

**How it showed.** Eight seconds after the move an idle client was still connected. Its pool's ping succeeded, and the insert behind it got 57P01.

**Cause.** Clients were sent away only when their own role and database next opened a backend.

**Fix.** The first backend on the other cluster, of whatever login, ends all clients of the old one.

**Cost.** None: those clients could run no statement there.

**Test.** `TestMoveToAnotherClusterEndsIdleClients` in test/access, which failed without the fix.
