# Rollbacks hide a commit from max lag

Case: wrong-rollbacks-hide-a-commit-from-max-lag

Found by a model testing the fixes for failovers. Caused by a fix.

**How it showed.** A standby that had stopped replaying showed no lag, after a commit with 300 savepoints rolled back.

**Cause.** Only the latest 256 IDs were looked at, and the rest passed for rollbacks.

**Fix.** An ID whose outcome is not known counts as a commit.

**Test.** The case, and `primary/trail_test.go`.
