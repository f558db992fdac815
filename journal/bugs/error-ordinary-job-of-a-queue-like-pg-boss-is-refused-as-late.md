# Ordinary job of a queue like pg boss is refused as late

Case: error-ordinary-job-of-a-queue-like-pg-boss-is-refused-as-late

Found by a model testing real clients.

**How it showed.** A job queue has one insert for all jobs. Only if the caller asks for throttling does it put a rounded time into a partial unique key. An ordinary job passes NULL there, so no time is in any key of its row, and it can never be skipped. A node refuses it all the same, with 40001 "its time would decide a conflict", whenever it has been held a little: by a crowd that outnumbers the backends, or by a short PAUSE.

**Cause.** session.refusesOutOfStep in internal/session/late.go asks Verdict.TimeMayDecide (internal/plain/late.go), which follows the clock by names only. It gets the text but not the values, so a branch that a NULL parameter turns off counts as taken, and so does an index whose predicate excludes the row.

**Fix.** The judge sees the Bind's values, so an arm of CASE that a NULL turns off counts for nothing. That holds for a field that a JSON parameter lacks too. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/fixed/error-ordinary-job-of-a-queue-like-pg-boss-is-refused-as-late.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
