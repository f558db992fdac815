# No node read the order if `template0` had another OID

Case: `wrong-pause-all-nodes-misses-the-order-if-template0-was-made-again`. Found by a model trying suspected losses.

**How it showed.** `PAUSE ALL NODES` failed after a minute, and all nodes went on.

**Cause.** It was written by the name and read by the OID 4.

**Fix.** It is read from all of the role's settings, whatever their database.

**Test.** The case.
