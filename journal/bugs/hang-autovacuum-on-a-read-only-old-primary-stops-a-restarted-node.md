# Autovacuum on a read only old primary stops a restarted node

Case: hang-autovacuum-on-a-read-only-old-primary-stops-a-restarted-node

Found by a model testing the fixes for failovers. Caused by a fix.

**How it showed.** A node that started after a switchover refused the successor, since autovacuum had committed on the read-only old primary.

**Cause.** Any commit there counted as a lost row, unless the node remembered leaving it.

**Fix.** A read-only server on an earlier timeline counts only for a node that is leaving it.

**Test.** The case, and `primary/choose_test.go`.
