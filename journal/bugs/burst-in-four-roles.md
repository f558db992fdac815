# A burst with own options in four roles stalled another database

Case: `hang-burst-with-own-options-in-four-roles-stalls-another-database`. Found by a model testing passing through.

**How it showed.** A `SELECT` in another database waited 10 s.

**Cause.** Three logins filled the window of [burst-with-own-options-froze-the-node](burst-with-own-options-froze-the-node.md).

**Fix.** Each of up to 96 logins has one place beyond that.

**Test.** `TestLoginWithoutALeaseGoesBeforeAnothersCrowd` in internal/upstream/pool.
