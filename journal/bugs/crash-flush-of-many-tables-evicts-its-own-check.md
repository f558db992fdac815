# A flush of many tables evicted its own check

Case: crash-flush-of-many-tables-evicts-its-own-check

Found by a model filling the node's bounds.

**How it showed.** The inserts of 1,000 tables, each with an audit trigger, queue for one flush. That flush panicked before it had sent a row, and all its clients got 08007.

**Cause.** Each transaction began by evicting a backend's oldest statements, among them the checks that the same flush had just stamped. After a panic all rows of the flush counted as uncertain.

**Fix.** Nothing that the present lease has used is evicted, so a backend may exceed its bound until its next lease. A missing stamp makes the check compare the version. After a panic rows are uncertain only if a Sync that could commit them was on its way.

The other caches of `merge` were read for the same mistake. Templates, shapes, tables, spellings and the memo are held by pointer, and keep working for their holders.

**Test.** The case, which is timed, and `TestALeaseKeepsWhatItUses` and `TestPanicAheadOfTheRowsMakesNoneUncertain`.
