# A simple SELECT that wrote was taken for a read

Cases: `loss-new-function-is-taken-for-a-read`, `loss-select-that-writes-unnoticed-is-not-durable`. Found by a model testing faults.

**How it showed.** With `synchronous_commit=off`, a crash lost an acknowledged write by a new function, or by one that made a large object or a comment.

**Cause.** A name that had no definition was not checked again before the answer. The hint missed writing built-ins in parsed bodies, and some DDL.

**Fix.** A Query with any call is answered after the scrub's test. The hint counts those built-ins and all DDL as writes.

**Cost.** Such a Query's answer waits for the scrub that is already under way.

**Since then.** The gaps that this left led to [a new design](hint-decided-what-was-durable.md).

**Test.** `TestNoSuccessLeavesBeforeItsCommitIsDurable` in test/sessions. Only the case covers `pg_replication_origin_create`.
