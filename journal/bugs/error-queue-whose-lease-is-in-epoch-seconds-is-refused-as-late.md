# Ordinary job queues got 40001

Case: error-queue-whose-lease-is-in-epoch-seconds-is-refused-as-late

**Found by** a model testing the fixes for late times.

**How it showed.** Behind a pause, leases in epoch seconds or with a negative span, a job's successor and an enqueue were refused. 0.4.0 served them.

**Cause.** The new judge of late times caused it. It took a subquery's conditions for part of `id = (..)`, saw no span's sign, took any delete beside an insert for an update, and ignored the conflict target.

**Fix.** A subquery's conditions are judged only by themselves. A span has a sign. A delete with `SKIP LOCKED` replaces no row. Only keys that fit the conflict target can skip.

**Test.** [The case](../../test/known/fixed/error-queue-whose-lease-is-in-epoch-seconds-is-refused-as-late.py), and `internal/plain/testdata/late.sql`.
