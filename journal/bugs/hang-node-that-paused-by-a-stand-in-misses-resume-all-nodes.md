# A node that had paused by a stand-in missed `RESUME ALL NODES`

Case: `hang-node-that-paused-by-a-stand-in-misses-resume-all-nodes`. Found by a model testing the fixes for pauses.

**How it showed.** It stayed paused.

**Cause.** [The stand-in](../orders.md#a-node-without-a-backend-of-its-own) caused it: it took only a login that had a backend, and a pause closes those.

**Fix.** Any login that has a client will do.

**Test.** The case.
