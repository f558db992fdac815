# A flush was repeated until park-timeout

Cases: `hang-revoked-clock-makes-a-flush-repeat-without-end`, `wrong-trigger-that-raises-query-canceled-fails-its-batch-mates`. Found by a model testing logins, and by one testing rows that share a batch.

**How it shows.** Valid rows got 53000 after thousands of tries, if `clock_timestamp()` was revoked or one row's trigger raised `query_canceled`.

**Cause.** Any 57014, and any error of the test of a flush's age, counted as a flush that took too long. That is sent again in a size that follows from its time, which here was none.

**Fix.** A 57014 counts so only once the flush's timeout has passed, and otherwise as a bad row. If the test of the age fails for another reason than its own, the rows go to their sessions.

**Cost.** None.

**Test.** The cases.
