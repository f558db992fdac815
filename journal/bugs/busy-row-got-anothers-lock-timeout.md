# A busy row got another row's lock timeout

Case: `wrong-busy-row-gets-the-lock-timeout-of-another-row`. Found by a model testing the fixes of merging.

**How it showed.** Each update of a row that nobody held for over 20 ms got 55P03, while others waited for another row.

**Cause.** A fix of ours took any long wait at the table as the witness of this row's.

**Fix.** For a row's lock the witness must have the same key, or the same parents.

**Cost.** A crowd in which each waits for a row of its own has no witness, and outlives its timeout again: `wrong-crowd-behind-many-locked-rows-outlives-its-lock-timeout`. That case replaces two plays of `TestCrowdKeepsItsTimeouts`. We took a late row for the lesser harm.

**Tried since.** Any long wait at the table as the witness again, but with tries of 25 ms in place of 2. Both cases were then right. But a row whose lock changes hands a little more slowly would get the false 55P03 again,
and 150 such tries hold free rows up for nearly 4 s. So it was not kept. `wrong-crowd-behind-one-lock-times-out-late` still had 289 of 300 stored.
Reading the holder from the row's `xmax` was tried as SQL on 18. It names one transaction both for a parent that blocks its child and for one that is only updated and does not, so it is no witness.
Left to try: a second backend that reads from `pg_locks` which transaction each try waits for.

**Test.** The case.
