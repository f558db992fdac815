# A late upsert that also counted overwrote a reading

Case: loss-late-upsert-that-also-counts-overwrites-another-seconds-reading

**Found by** a model testing the fixes for late times.

**How it showed.** Behind a pause, two of three confirmed readings were lost. An older state also won under `coalesce(at, now() - '1 day') < now()`.

**Cause.** Gaps in the new judge of late times; 0.4.0 lost these too. One counter excused a whole write, and a span anywhere in a condition made it a lease.

**Fix.** Each other column must keep its stored value or be a stamp. A condition is also judged without the clocks on the column's own side.

**Test.** [The case](../../test/known/fixed/loss-late-upsert-that-also-counts-overwrites-another-seconds-reading.py), and `internal/plain/testdata/late.sql`.
