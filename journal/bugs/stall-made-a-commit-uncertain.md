# A stall made a committed transaction uncertain

Case: `wrong-stall-makes-a-committed-transaction-uncertain`. Found by a model testing the cluster under faults.

**How it showed.** The primary stalled just behind a commit that needed a barrier. Nothing broke, but the client got 08007.

**Cause.** Once the pool is down a barrier logs in by itself, and it gave up at `connect-timeout`.

**Fix.** After a login that has timed out, each client tries again for as long as its own backend's link lasts.

**Cost.** None.

**Test.** The case.
