# A log that nobody read froze the node

Case: `hang-unread-log-freezes-node`. Found by a model in an earlier test of 0.1.0.

**How it showed.** With the log's reader stalled, a few hundred failed logins and one `ALTER ROLE` stopped everything.

**Cause.** Lines went straight to a full pipe, some of them while the pool's lock was held.

**Fix.** They go through a queue of 4 MB that never blocks, and the pool logs after it has unlocked.

**Cost.** Lines that do not fit are dropped, and counted.

**Test.** `TestUnreadLogHoldsNothingUp` in test/operation, and `TestUnreadLogHoldsUpNoLease` in internal/upstream/pool.
