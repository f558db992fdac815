# A statement waited for ever after a restart

Case: `hang-statement-waits-for-ever-after-a-restart-if-its-login-is-refused`. Found by a model trying public bug reports.

**How it showed.** After a change of password and a restart, some clients got neither an answer nor an error.

**Cause.** `ProfileUnlessHeld` waited in slices of 100 ms. Each slice joined a load that had begun, so the cache dropped that load's error and began another, which outlasted the slice.

**Fix.** It waits once, for `backend-wait` at most, and watches for held backends beside that. No other caller slices a wait on that cache.

**Test.** The case.
