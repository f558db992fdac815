# A standby upstream confirmed writes after a promotion

Case: `wrong-standby-upstream-takes-writes-after-a-promotion`. Found by a model following up suspected losses.

**How it showed.** Up to 600 inserts succeeded before the next health check.

**Cause.** Open backends served on.

**Fix.** A backend is closed when it reports `in_hot_standby = off`, which comes before its next ReadyForQuery. That statement may be stored, and is not confirmed. A
read-only default would refuse it, but would show in every client's settings, and `BEGIN READ WRITE` overrides it.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
