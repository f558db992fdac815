# Backdated rows came behind a reader's lock

Cases: `loss-backdated-rows-land-behind-a-closed-rollup`, `loss-backdated-rows-of-one-device-land-behind-a-closed-rollup`. Found by a model testing the changes to merging.

**How it shows.** A job takes a cut-off, waits for all writers by locking the table, and sums up the earlier rows. After a stall, rows were stored behind it with a time before its cut-off.

**Cause.** The first fix for [rounded times in keys](rows-keyed-by-a-rounded-time-were-dropped.md) gave each row the time of its arrival, when it held no lock. No release had this.

**Considered.** Doing so only for rows that share the rest of their key with a batch mate. 91 of 100 such rows still came late.

**Fix.** No row gets a time from before its transaction.

**Cost.** The first bug needed another fix.

**Test.** None of its own: the code that backdated rows is gone.
